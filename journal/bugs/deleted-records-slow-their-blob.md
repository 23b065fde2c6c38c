# Each download of a blob read all of its deleted records

**Found by** an independent, model-run test of the limits under stress. After 60,000 posts with one image were deleted, each `getBlob` took 0.2 s of processor time, also after its client had left.

**Cause.** A commit does not delete the reference rows of a deleted record. The search for a current one began at the first row, without a turn or a context.

**Fix.** The search runs in the client's turns and ends with the request. That of an upload or a write takes turns once it has passed 16 stale rows. It starts where the last one succeeded, which is only a hint and is verified. The hourly collection deletes the stale rows before the first current one. Deleting them in the commit was not tried: it adds a read to every delete, and leaves the existing rows.

**Cost.** A turn for each `getBlob`, which can now get 503 from an overloaded host like other reads. A second pass over the blobs in each collection. A blob whose records are all deleted is still searched whole, in turns, until the next collection.

**Tests.** `TestDeletedRecordsOfABlobAreSearchedOnce`, `TestHintsChangeNoResult`, `TestLongSearchForTheTypeOfABlobWaitsForItsTurn`, `TestCollectionPrunesTheReferencesOfDeletedRecords`.
