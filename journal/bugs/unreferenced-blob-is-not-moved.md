# A move lost a blob that no record referred to yet

**Found by** a model-run reading of the manual's limits.

**Symptom.** An app uploaded a blob, the account moved, and the record that referred to the blob got `BlobNotFound`.

**Cause.** A move copied only the blobs of records, and no method listed or served any other.

**Fix.** `listBlobs` and `getBlob` take `unreferenced=true` from a session that may move the account, or from its new host. The command and the web client copy those blobs in each pass, the last of which follows the fence.
In a move by another tool, the new host fetches them once the move is published, since the old host cannot authenticate it earlier. The blobs of deleted records are not listed, so a move does not spread them.

**What remains.** A standard host, or one of an earlier release, has no method that lists them. The new host's own fetch is not repeated after a failure.

**Cost.** Each pass sends about five more requests, and scans the account's blob rows on both hosts.

**Tests.** `TestUnreferencedBlobMovesWithItsAccount`, `TestMoveWithStandardMethodsKeepsAnUnreferencedBlob`, `TestOnlyASessionThatMayMoveAnAccountReadsItsUnreferencedBlobs`.
