# The serial stage of a view: parallel commit and the account cache

[Tables above Pebble](write-back-tables.md) have replaced this design.

## Problem

One goroutine applies a partition's commands, so its time per operation bounds backfill and catch-up however many cores
there are. The targets, 300,000 records/s and 40,000 commits/s, allow it 3.3 µs per record and 25 µs per commit. A third of its
time was memtable insertion, which Pebble does on the committing goroutine, and a sixth was reads that missed the prefetch.

The figures are the applier's CPU time in a profile of `BenchmarkLive`: 10,000 accounts, 1 million records, then 40,000 commits
in batches of 256. It ran on 4 cores that other processes also used, at a load average of 75 to 150 on 32 cores. Rates
varied threefold between runs of one version, so they say nothing here, and no run had 16 cores.

## Options

| Option | Verdict |
|---|---|
| Commit one transaction while the next is applied | Reasoned only. The next one must read the previous one's writes through an overlay, and insertion stays on one goroutine. |
| Commit consecutive transactions concurrently | Reasoned only. Pebble publishes them in order, but does not say when a batch has its sequence number, so the caller cannot fix that order. |
| Ingest sstables | Rejected in `view-backfill.md`. |
| Divide one transaction by key, and commit the shards concurrently | Built (6acb3ab). |

Shards were rejected twice before, because a flush or a snapshot could hold half a command. Both have a small remedy. A first batch stores
each shard as one large redo record, which is a sequential copy, and each shard deletes its own record. Any flushed state therefore has, for each
shard, either its writes or its record, and `Open` commits the records that remain, so no merge operand is applied twice. Snapshots wait
on a mutex for the last shard. Tests cover all 16 subsets of four shards at a power loss. The price is that the store itself
can show part of a transaction, so the diff of a repository and the handle queue now read from snapshots, and hosts and the directory do not use it.

## Gains

| Change, by itself | Applier, µs per commit | Applier, µs per record | Process, µs per commit | Process, µs per record |
|---|---|---|---|---|
| Before | 26.5, 22.3 | 3.6, 4.1 | 45, 47 | 16.3, 16.8 |
| Four shards (6acb3ab) | 21.8, 14.3 | 3.5, 3.2 | 55, 43 | 18.6, 19.2 |
| Written rows stay prefetched, small batches are prefetched, transactions end at 16 KiB (c5b3883) | 17.5 | 2.9 | 51 | 17.4 |

The versions alternated, but only twice, and the last ran once. Shards cost the process about 2 µs per record, for the redo copy and,
we suppose, contention for the memtable's allocator.

In the real peak workload, with 9 million records, the prefetch's reads were the largest cost of a view: about 65 µs per commit. The machine now
keeps the account rows that it writes in a direct-mapped cache of 1/32 of the memory budget (50f3f83), which removes one of the two reads of a like. Its gain was not timed by itself.

## The base level

Compaction was 13 to 43% of a view in the real workloads. With a base level of 512 MiB, a store below about that size has only the last level, so every
few megabytes of flushed random keys rewrote all of it, with Zstandard. Two runs side by side, once: 2 million records, then 160,000 commits with a
flush and a wait for compactions after each 20,000, which approximates the flushes at peak.

| `LBaseMaxBytes` | Compaction CPU in the backfill | The 160,000 commits |
|---|---|---|
| 512 MiB | 5.2 s | Not finished at the timeout, after 80 s |
| 128 MiB (kept) | 3.4 s | 16.7 s, with 3,200 bytes compacted per commit, still 43% of the CPU time |

The additional level costs every read one more probe, which was not measured.

## What failed

- The first version waited for one goroutine per shard, as the prefetch did. In a profile of `workloads/peak.yaml` on a saturated machine, the applier
  was always busy, yet on a CPU for under a fifth of that time. It now runs every task that no other goroutine has started (0708779). That was not timed by itself.
- Larger bulk batches only while a partition has no readers were built and dropped untimed, because 77c2bea had raised the limits for all cases.
- A power-loss test failed once for an unrelated reason: Pebble 2.1.7 does not sync the directory between creating a manifest and the marker that names it, so
  a crash during a restart could leave a store that does not open. The store's file system now syncs it (01fd2e2), and a test reproduces the failure without that.

## Remaining distance

After c5b3883 the applier's 2.9 µs per record were 1.1 in applying writes, 0.45 in building the deferred lists, 0.4 in prefetching (batches of ten
accounts are too small to divide), 0.35 in dividing the batch, and 0.6 in committing the redo records and one of four shards. By extrapolation that
bounds a partition at about 350,000 records/s with 100 records per account, and lower with small repositories. Only the last item shrinks with more cores, so
1,000,000 records/s needs several partitions, or accounts applied in parallel. The whole process, at 17 µs per record here, would need 16 cores for that.

`parallel-apply.md` continues from here, and replaces the shards and the prefetch.

Each like or follow still costs one read that almost always finds nothing, the check for a duplicate, which probes a bloom filter in every level.
A filter per account beside the cached row could skip it, but is valid only after all of the account's rows were seen (not built).
