# A cold cache refused reads beside idle processors

**Found by** a run of `cost-read.yaml` from a cold start, which answered 3,700 of 60,000 reads/s ([baseline.md](../measurements/baseline.md)), and by reading the limits.

**Cause.** Every read that waited for the indexers counted as 2 MiB of the cache, whatever it missed, so that such reads cannot evict each other's cells. Few could
wait at once, and the latency of fills bounded the rate. Fewer fills also kept the cache cold for longer.

**Fix.** A read that has missed at most 128 cells takes one of eight times as many small turns. When it outgrows that, it waits for an ordinary turn. It is not
refused then, which would waste its fills, and it keeps its small turn meanwhile, so that new reads are refused instead.

One run each, with a query node on its own processors:

| Cache, added delay to the indexer, offered load | Before | After |
|---|---|---|
| 64 MiB, 20 ms, 1,500 mixed reads/s from a cold start | 16,664 refused in 30 s, with 0.6 of 2 processors used | None refused |
| 16 MiB, 1 ms, 1,000 timelines/s that never fit | 260 to 370 answered per second | All |
| 8 MiB, 1 ms, 3,000 timelines/s of 200 follows | 200 to 290 answered per second | 250 at first, then 500 to 590 |

**Failed attempt.** ebbb048 allowed 1,024 small turns. With a large cache and too few processors, the whole of a client's pool then waited for resumed turns, which are
never refused, and [hid the overload](reads-behind-a-pool.md). Both kinds now end at 512.

**Cost.** Under overload a large read can wait up to the 10 s of `ReadTimeout` for its second turn. The run of `cost-read.yaml` was not repeated. It used 12.5 cores and
a cache of a quarter of its working set, so it probably lacked those too.

**Tests.** `TestColdCacheAnswersManySmallReads`, and `TestReadsThatOutgrowTheirFillTurnsAreLimitedButNotRefused` for the bound that must remain.
