# A queue of fills for each partition

## Problem

`synthetic/target.yaml` answered 96,000 of 250,000 reads/s ([the run](../measurements/where-the-time-goes.md)). Its samples show two limits, of which the earlier entry named only the first.

| Window | Two slow partitions: ms per call | The other 18 | Query nodes | Limit |
|---|---|---|---|---|
| Until 50 s | 345 (3.7 cores waiting for the disk) and 171 (53% stolen) | 0.5 to 2.1 ms, a fifth busy | 2 to 3 of 8 cores idle, 6,000 reads waiting in each | Every batch waited for those two |
| 70 to 110 s | 33 and 7 | 1.1 to 4.1 ms | 0.4 cores idle | The query nodes' processors |

A cell cost 7.6 queries, of which three quarters never reached a store: the partition's filter of lists, or its cached results, had the answer. But they shared a call with those that did.
