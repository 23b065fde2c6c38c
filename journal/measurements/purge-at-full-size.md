# Where the time goes in a purge

## Result

The three workloads at full size: 15 nodes and the load generator on an idle VM with 32 AMD processors (Zen 3, no AVX-512) and **one disk**, with the archive on it.
One run per row, and no wrong answer in any. Times are p99 in ms, during the purge. The first series has the first two changes below and packed proofs. The second has all of them, and other work on hosts and on a view's memtable.

| Workload | Series | Deletes | Others' freshness | Reads before; during | Idle cores | Result |
|---|---|---|---|---|---|---|
| `purge-contiguous` | 1 | 248 | 139 | 7.4; 16.5 | | Passed |
| | 2 | 152 | 80 | 6.1; 8.9 | 7 to 8 | Passed |
| `purge-random` | 1 | 51,100 | 12,300 | 7.0; 207 | | **Failed** |
| | 2 | 42,300 | 8,000 | 6.8; 138 | 4 to 9 | **Failed** |
| The same with its data on tmpfs | 2 | 297 | 115 | 5.8; 16.2 | 3 to 5 | Passed |
| `purge-single` | 1 | Never | Never | 6.3; 1,403 | | **Failed**: 24,100 of 50,000 deletes/s |
| | 2 | Never | Never | 6.2; 1,321 | 3 to 4 | **Failed**: 23,300 deletes/s |

So each has another limit: none, the disk, and the processors. At 3/8 of the size on 12 processors, `purge-random` passed before any change (deletes 144 ms),
because the disk was not scaled down with it. I worked on processor time first for that reason, and should have run the full size first.

## By role and phase

A random delete in the run on tmpfs took 9.6 ms at the median and 34 at p99 until its host answered, and 67 and 297 ms until both views showed it.
With the disk, the host alone took 229 and 1,132 ms, and the rest was the views' backlog.

µs per random delete, from `perf` on a shared Xeon with AVX-512: 29,400 deletes/s from 12 repositories of 50,000 posts, on 8 processors. The floors are estimates.

| Role | Part | Before | After | Floor |
|---|---|---|---|---|
| Host | Tree, proof and rows | | 17 | 5, with a decoded tree in memory |
| | Memtable, flush and compaction | | 9 | 2 |
| | Archive, of which S2 is 4 | | 7 | 1 |
| | Requests, logs, sockets, other | | 19 | 5 |
| | **All** | **53** | **52** | **13** |
| Relay | Checking the proof | | 12 | 8 |
| | Sockets, log, garbage collection, other | | 11 | 3 |
| | **All** | **26** | **23** | **11** |
| View | Checking the proof | 15 | 11 | 6 |
| | Reading the replaced record; extracting its entries | | 10; 5 | 2; 4 |
| | Four tombstones: memtable, flush and compaction | | 16 | 4 |
| | Applying, search segments and the query cache | | 10 | 5 |
| | The benchmark's probes, wake-ups, other | | 11 | 1 |
| | **All, with later work** | **69** | **63** | **22** |

"After" has the first two changes below, one run each.
At full size, the contiguous purge added 35 µs per delete to a view, 1 to a relay and 7 to the hosts, and the random one on tmpfs 62, 11 and 50.

## The disk

Bytes written per delete, while its frame had 2,010 bytes, from `strace` of a host and `/proc/PID/io`:

| Host's Raft log | Its event log | Its archive | Its store | Each relay | Each view |
|---|---|---|---|---|---|
| 2,550 | 2,010 | 1,440 | 860 | 4,350, of which about half was padding | 3,240, with compactions of the load |

Without padding, and with the ordinary commits, that is about 750 MB/s in the first half of the purge. The disk took 762 MB/s in the first ten seconds, and then
500 to 940, with up to 6 cores in I/O wait. A view that lags by half of its relay's retention, which is 7 s here, also copies the frames to its spool, which adds to that.

## Changes

| Change | Its own gain |
|---|---|
| The blocks, keys and layers of one proof are hashed in sixteen lanes, and blocks are looked up in the order in which hosts write them | A commit of 200 random deletes: 19.1 to 13.6 µs per delete in alternating microbenchmarks. An ordinary commit gains 3%. The lanes need AVX-512. |
| Replaced records are read in the verifier's turn | No processor time. The applier's own part fell from 12.8 to 10.5 µs, and no longer grows to the whole 27 when its helpers are throttled (calculated). |
| No padding while most bytes are in large commits | In a unit test, 80% of additional bytes become under 10%. Logs that have reached their retention recycle files, and never were padded. |
| Deletes keep lingering while they arrive late in a batch | None at full size: 2.8 deletes per commit before and after. I had taken that figure for the policy's backoff, but it follows from the lower rate. The unit test shows that the backoff was possible. |
| Background work is not limited while a fifth of the machine is idle | Shown only in virtual time. On many machines, views with hypervisor steal had lagged by seconds at half of their processors. That was not repeated. |
| [Packed proofs](../decisions/packed-proofs.md); [purges without proofs](../decisions/purges-without-proofs.md) | Bytes only |

The lanes had been [removed](../decisions/sha256-assembly.md) because they gained under 5% and needed batches of commits. Within one bulk commit they need no such batch, and the first row is 11% of a relay's purge.

## What stands in the way

- **Random deletes on one disk.** Each frame is written about five times. Logs that store packed frames would save up to 42% (estimate), but every standard subscriber
  would then cost the hashing. With a disk for each node, this limit does not exist.
- **Single deletes.** At 23,300 deletes/s the machine had 3 to 4 idle cores, and 8,300 additional commits/s. The other 26,700 requests would take about 115 µs each in the host and the
  generator and 50 in each view, or 6 more cores (estimate). A longer linger would save commits, but each waiting delete holds a connection, and the generator has 15,000 descriptors.
- **A view's 35 µs.** No part is over 16. It needs deletes that write no tombstone per list, and no random read. The rows of the index `posts` are a quarter of the tombstones, and stay while query nodes of 68e91c97 can list them.
- **A relay's 100,000 commits/s on a disk.** `test/relaycost` with 100,000 accounts, 400,000 commits and 8 processors passed its own check in all seven runs on that machine, with 83,800 to 100,200 commits/s
  at 76 to 90 µs each. Alternating runs before and after these changes gave 100,200 and 92,800 against 96,000 and 95,200. The processors were 94 to 95% busy, so the limit is not the disk. That machine has no IFMA for the signatures.
