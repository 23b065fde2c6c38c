# Three kinds of request used up a host's rate limit

**Found by** an independent, model-run test of ingestion. Reads with a future minimum revision, a relay's `listReposByCollection`, and the backfill of a view of selected collections each took a
standard host's whole quota. A takedown then stayed visible for up to 5 minutes.

**Cause.** Only the repair queues consulted the `RateLimit-*` headers, and the urgent queue was exempt.

**Fix.** All three leave the backfill's reserve. Inside it, a reader's check is dropped, and a real repair keeps its own priority.

**Cost.** A listing of a large standard host gets 503 until the next window.

**Test.** `TestReadersLeaveAHostsRateLimitToTakedownsAndRepairs`, `TestProbesLeaveAHostsRateLimitToTakedowns`, `TestCollectionListingLeavesAHostsRateLimitToTakedowns`.
