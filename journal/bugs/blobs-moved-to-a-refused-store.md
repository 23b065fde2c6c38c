# A host moved its blobs to a store that it then refused

**Found by** an independent, model-run test of durability across upgrades.

**Symptom.** A host with blobs in its database got an `--archive` without conditional writes. It moved the blobs there, deleted their rows and exited. With another store, as the manual advised, they gave `BlobNotFound`.

**Cause.** The move needed only the flag. It ran beside the registration, which checks the store, and its command did not wait for the archive before that.

**Fix.** No blob is written to the store before the service is registered there, and the command that deletes the rows waits for the archive in any case. An upload waits for the same condition before it reads its body.

**Cost.** None.

**Test.** `TestBlobsStayInTheDatabaseUntilTheStoreHasPassedItsCheck`.
