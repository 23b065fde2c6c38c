# The check of blobs exceeded the rate limit of the reference PDS

**Found by** an independent, model-run test of the fixes of moves.

**Symptom.** An account with 3,100 blobs could not move there. Every run ended with status 429.

**Cause.** [An earlier fix](temporary-blob-on-the-reference-host.md) requests each blob. Each run began again, and a first move checked its own uploads while writes were refused.

**Fix.** An upload after the import confirms a blob, the migration's state keeps the confirmed CIDs, and the check waits after status 429. A first move requests no blob.

**Rejected.** `importedBlobs` of `checkAccountStatus` counts temporary blobs too.

**Cost.** The state has one CID for each blob until the move ends. A return takes 5 minutes for each 3,000 retained blobs. If the check ends just below the limit, a later request gets status 429, and the command must be repeated.

**Tests.** `TestUploadedBlobsAreNotRequestedFromAStandardHost` and `TestBlobCheckWaitsForARateLimit`.
