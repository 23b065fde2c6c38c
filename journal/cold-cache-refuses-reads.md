# A cold cache refuses reads beside idle processors

**Found by** a run of `cost-read.yaml` from a cold start, which answered 3,700 of 60,000 reads/s ([baseline.md](baseline.md)), and by reading the limits.

**Cause.** Every read that waits for the indexers counts as 2 MiB of the cache, whatever it misses. So few wait at once, and the fills' latency bounds the rate.

**Status.** Open. `TestKnownIssueColdCacheRefusesReads` shows it in virtual time.
