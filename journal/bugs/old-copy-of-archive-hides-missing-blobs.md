# A host on an earlier copy of its archive reported no missing blob

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** The archive was copied while the host ran, and the host restarted on the copy. Later blobs gave `BlobNotFound`, and `listMissingBlobs` was empty.

**Cause.** An archive that ends before the disk looked like one that still awaits an upload. The listing asked the archive only after `--new-service`.

**Fix.** A shutdown records how far the archive had the log, and a start refuses an archive that ends earlier, while the former location can still be copied. A crash leaves no such record, so a host that has changed its store also asks the archive in each listing.

**Cost.** After a change of store, `listMissingBlobs` sends one request for each blob.

**Tests.** `TestOldCopyOfTheArchiveIsRefusedOrListsItsMissingBlobs`.
