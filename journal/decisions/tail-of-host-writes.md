# What a host adds to the tail of freshness

## Method

A write's time is about half of freshness, at the median and at p99. To see the host's own part, one host had the rate of the largest in `peak.yaml`:
1,950 commits/s, 20,000 accounts, two processors as the launcher gives it there, and its data and archive in memory, so that no other user of the disk showed.
The write p99 of each second was compared with the collector's trace, the store's files and the archive's log.

| Seconds with | Write p50, ms | Write p99, ms |
|---|---|---|
| A snapshot for the archive (286 MB in 3.7 s) | 4 to 6 | 32 to 90 |
| A garbage collection (every 4 s, marking for 40 to 120 ms) | 2 to 4 | 12 to 106 |
| A flush of the memtable | 2 | 8 to 14 |
| None of these | 1.8 | 6 to 14; the generator's own lag was 2 to 5 |
| The whole minute | 2.0 | 22 |

The first two each last over 1% of the time, so either sets the p99 by itself. I had suspected the flushes, which add nothing visible.

## Changes

The versions of each row ran at the same time, once, on a VM that other work kept busy.

| Change | Write p99, ms, without / with | Cost | Kept |
|---|---|---|---|
| A snapshot that nothing waits for writes at most 16 MiB/s | 18.6 / 15.3 over the minute; at most 54 / 42 in the seconds of the snapshot. That build has other small changes too. | It takes about 20 s instead of 4 | Yes |
| `GOGC=300` | 23.4 / 18.9 | 460 MB more, of 850 | No |
| `GOMAXPROCS=4` | 23.4 / 11.6 | 5% more CPU time. Eight small hosts also took 5.6% more, and gained nothing. | No: only a run at full size can weigh that |
| [One fsync](one-fsync-with-two-copies.md), with eight small hosts on a disk | 39 / 30 | One kind of damage went unreported | No |
| A directory store syncs a large object every 2 MiB | Not measured. Tables are written so [for the same reason](../bugs/write-stalls.md). | | Yes |

A large snapshot pauses for at most 10 minutes in all, because it delays erasure while it is open.

## What stands in the way

With two processors, marking takes one of them for 2% of the time, and the log's upload or a flush can have the other. That is the launcher's limit for 48 nodes on 32 cores;
a host on a machine of its own has more. A commit allocates 26 KB, of which the copies for Raft, the stream and the archive are a third, and no other site has over 6%.
On a shared disk the fsync's own tail comes on top: 2,000 writes/s took 25 to 60 ms at p99 there. `peak.yaml` was not run for this entry.
