# Scheduling a view's storage, and one memory budget

## Problem

After [the scheduler](scheduler.md), views in one process still fell minutes behind in a purge. Verification took turns, but most of a delete's
cost did not: the applier used up to 16 goroutines whatever the load, and compactions kept their processors for whole time slices.

## The cost of a delete

One profile of a view that applied about 470,000 random deletes in commits of 200, on a contended machine, before the search index existed:

| Stage | CPU, µs | What bounds it |
|---|---|---|
| Verify the commit | 16 | Hashing and decoding 1.3 KB of proof, and encoding the previous tree |
| Find the record | 12.5 | Cache misses in the memtable, and in a filter and an index of each level |
| Compaction and flush | 10 | Four tombstones |
| Unpack it and extract its entries | 9.5 | Each index of posts parsed the post again |
| Memtable | 5 | Four insertions |
| Writers | 3 | |

So 50,000 deletes/s need 2.8 cores, and no stage dominates. By estimate, the two passes of SHA-256 take 2 µs and about 60 cache misses 6 µs,
so the cost is seven times its roofline. Closing that needs a store without levels; no local change does.

| Option | Result |
|---|---|
| **Parse a post once for all indexes** | `BenchmarkPurge`: 47.0 to 45.2 µs per delete, one run each, with the search index |
| Store each record's entries beside it | Not built. It saves the extraction, and about doubles a record's row. |
| Delete without reading, and remove entries later | Not built. Counts must equal their lists, and the feed must name the entries. |

## Turns

| Work | Class | Why |
|---|---|---|
| The applier, and decoding the feed | Live | Live commits wait for both |
| Compaction | Live, as one tenant | With a background share, level 0 would grow in a saturated view and make every read slower |
| Early reads, and the additional goroutines of a command and of its commit | Bulk | They only speed it up. The applier does every task that gets no turn, so it never waits for one. |
| Flush | None | Writes stall without it |

A compaction takes its turns in the file that it writes. Pebble's own hook would hold the turn through the file's fsyncs.

`purge-random` with a purge of 30 s, on one machine with 32 vCPUs, one run each:

| Version | Deletes p50 / p99, ms | Others' freshness p99, ms | Read p99 by 10 s of the purge, ms | Failed reads |
|---|---|---|---|---|
| Before (fd50938) | 10,732 / 20,152 | 3,113 | Refused | 150,222 |
| Turns (e66c2d7) | 845 / 6,226 | 612 | 266, 126, 74 | 0 |
| The same, with each view on 9 vCPUs of its own | 81 / 1,111 | 260 | 245, 19, 13 | 0 |

The first run's vCPUs waited 131 s for their host, against 9 and 2 s, and its read p99 was already 29 ms before the purge, against 7 and 5. So it
overstates the gain. The third row shows what the other processes cost. A turn is measured in wall time, and they preempt its holder:
the same reads held a view's processors for 72 s of 20 s on shared vCPUs, and for 18 s on its own. What remains is a stall in the first 2 s of the purge, in
which the hosts' writes (433 ms) and the load generator are late too. Its cause was not traced.

At b78f36b, in one full run each on shared vCPUs, `purge-takedown` passed with a read p99 of 13 ms. `purge-contiguous` failed with 527 ms, and 42 to 72 ms in its
first 30 s; the release had 18 ms. The two views already used 14 cores before that purge. Both runs had stalls in which the load generator was late too.

## Memory

Frames and exports had one limit, and unsent responses another, which one client could fill. They now draw on one budget. With one level of tenants, a thousand slow
clients would leave a relay's stream a thousandth of it, so each kind is a *share*: one tenant of the node, with its own tenants inside.

Caches stay outside it. They are always full, so they would hold their part for good, and taking memory back from them in an overload would add misses to it.
The responses of fills, and the commits that a repair fetches, still have only a limit per request.
