# A repeated upload counted its blob twice

**Found by** an independent, model-run test of durability. An account with less free quota than the size of a lost blob could not upload it again.

**Cause.** The size was added to the usage before the CID was known.

**Fix.** A body that exceeds the quota is still read if a stored blob has its length or, without a known length, is at least as large. The exact check follows once the CID is known.

**Cost.** An upload above the quota scans the account's blobs, in the account's turns. A new blob that could be a stored one is refused only after its transfer.

**Tests.** `TestStoredBlobCanBeUploadedAgainWithoutFreeQuota`.
