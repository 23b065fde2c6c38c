# A move dropped two kinds of acknowledged upload

**Found by** an independent, model-run test of the clients.

**Symptom.** A record got `BlobNotFound` on the new host if its blob had been uploaded after the last copy, or if a deleted record had once had the same content.

**Cause.** `uploadBlob` waived every guard, because the destination of a move needs it, so a fenced host went on accepting it. And the stale reference row of a deleted record hid its blob from the list of unreferenced ones, even after a new upload.

**Fix.** The source of a move refuses an upload, as it refuses `putPreferences`, and an upload holds the same lease on the directory as a write. An upload deletes the blob's reference rows if all are stale.
The command and the web client both rely on these two.

The record can also be deleted [after the second upload](move-drops-an-upload-that-precedes-a-deletion.md).

**Cost.** One more seek for each upload. A return to a former host must call `importRepo` before it uploads.

**Tests.** `TestOldHostRefusesUploadsFromItsFenceOn`, `TestRepeatedUploadOfADeletedRecordsBlobMoves`.
