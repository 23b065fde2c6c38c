# A legacy blob reference had no size limit, and a move changed a blob's type

**Found by** independent, model-run tests of hosts and of other implementations' data.

**Symptom.** A post with a 5 MB image in the form `{cid, mimeType}` was valid. After a move, an M4A file was stored as
`video/mp4`, and its record could not be updated.

**Cause.** The schema checked the size that the reference states, and the legacy form states none. An upload's type was always the
detected one, and a write had to repeat that.

**Fix.** Validation gives a legacy reference the stored size. The type that an existing record gives a blob is accepted in writes,
and an upload that declares it stores it.

**Tests.** `TestLegacyBlobReferenceHasTheSameSizeLimit`, `TestImportedRecordKeepsTheTypeOfItsBlob`.
