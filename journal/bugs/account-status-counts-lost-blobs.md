# `checkAccountStatus` counted the blobs of a lost archive as imported

**Found by** a developer, while fixing [the listing of those blobs](blobs-of-a-lost-archive-are-not-listed.md).

**Symptom.** With a new archive, `importedBlobs` equalled `expectedBlobs`, although `listMissingBlobs` named blobs.

**Cause.** The count read only the host's rows, which outlive the objects.

**Fix.** A host whose archive was replaced or moved looks the objects up, and subtracts the absent ones.

**What remains.** The look-ups end after 2 s or at the first failure, and the other blobs count as imported (`TestKnownIssueAccountStatusCountsTheLostBlobsThatItCannotCheck`). Every move and backup reads this status,
so it must not fail for a large account, or in an outage of the archive. An exact count needs a background pass that stores which objects are lost. `mumble doctor` needs that too.

**Cost.** On such a host, a second scan of the account's references, and one request for each blob, 32 at a time, for at most 2 s. Other hosts read one more row.

**Test.** `TestAccountStatusOmitsTheBlobsOfALostArchive`.
