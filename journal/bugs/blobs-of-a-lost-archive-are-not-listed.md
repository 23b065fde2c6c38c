# `listMissingBlobs` was empty after a lost archive was replaced

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After `--new-service` with a new archive, `getBlob` failed for every earlier blob, but no owner could list them.

**Cause.** The listing only read the rows of the state.

**Fix.** The new record says that it replaces another archive. Such a host asks the archive for each blob of a listing. The rows stay, so objects that the operator recovers later work again.

**Cost.** On such a host, one request for each referenced blob of a listing, 32 at a time.

**Test.** `TestBlobsOfALostArchiveAreListedAsMissing`.
