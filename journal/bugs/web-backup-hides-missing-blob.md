# The browser's backup did not report a blob that the host lacks

**Found by** following a lead of an independent, model-run test of the clients.

**Symptom.** After a move that lost a file, the backup omitted it and said only that it was ready.

**Cause.** A Mumble host's `listBlobs` names only the blobs that it has.

**Fix.** The backup also reads `listMissingBlobs`.

**Cost.** One more request.

**Test.** In `test/browser`: "a backup reports a file that the host lacks".
