# The download of a snapshot started again after an outage of 25 s

**Found by** a model-run review of the code.

**Symptom.** If the store failed for over 25 s, a restore downloaded its snapshot again from the first byte.

**Cause.** The store continues a transfer for a bounded time, because the requests of clients wait for it too. The restore's own retry began the installation again.

**Fix.** A restore reads its snapshot through `archive.Download`, which opens the object again at its offset after any outage or stall, until the restore is canceled.

**Cost.** `mumble restore` reports such an outage and waits, instead of failing.

**Test.** `TestDownloadContinuesAtItsOffsetAfterALongOutage`.
