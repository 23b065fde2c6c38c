# Backfill and the serial part of the indexer

## Problem

A partition applies its commands on one goroutine. The first version (cdd4d18) already packed and extracted records in
parallel, and backfilled 53,000 to 56,000 records/s, against a target of 300,000. Its profile gave 16 µs of serial time
per record: 7.7 in memtable inserts (cache misses in the skiplist, since list keys are random), 5.3 in point reads
for duplicates, and 3 in the rest.

Figures are from `go test ./internal/view/indexer -bench` unless a workload is named. The machine was shared, at a load
average of 25 to 90 on 32 cores, so single runs vary by a quarter and all rates are lower than on an idle machine.

## Options for list rows

| Option | Verdict |
|---|---|
| Build sstables and ingest them | Reasoned only. An ingestion is durable before the commands that precede it, since the store has no WAL, so replay would meet rows from its future. It also bypasses the replicated transaction. |
| Commit parts of a batch concurrently | Reasoned only. A snapshot or a flush could then hold half a command. Built later, with redo records: see `parallel-commit.md`. |
| Defer list rows, then write them sorted | Built (16ef578). Until a partition is first published, nothing reads its lists. Their changes are appended to 64 buckets, one row per bucket and command, and each bucket is later sorted and written in key order. It is ordinary replicated state, so it survives crashes and failovers, and reindexing and splits use it too. |

More buckets would bound the sort better, but a command of 1,000 records would then write about one row per entry again.

## Changes and gains

| Change | Before | After |
|---|---|---|
| Deferred list rows; no duplicate reads and sorted holder rows for an account without entries (together, 16ef578; 8 cores, 2 million records) | 53,000 likes/s, 34 µs of CPU each | 199,000 likes/s, 19 µs |
| No change feed before the first publication | part of the first version | |
| Concurrent prefetch of a batch's point reads (same commit) | 24,800 commits/s | 19,300 to 27,100 in later runs: no gain that the noise lets us see while the store fits the cache. It is kept because it overlaps disk reads, which was not measured. |
| Replaced records decoded in the prefetch (0cd38ae) | 52,000 deletes/s (8 cores) | 66,000 to 77,000 (4 cores) |
| List rows of each command written in key order (0cd38ae; three alternating runs, post deletes) | 70,500, 72,200, 76,600 deletes/s | 87,600, 86,500, 88,400 |
| Memtable of 128, 32 and 8 MiB (one run each) | 21,900 and 23,500 commits/s, 69 and 65 µs | 27,000 commits/s, but 90 µs and twice the CPU per fill. Not changed. |

The first two changes of 16ef578 were not timed apart. By the profile, the reads were 5 µs of the 12 µs that it removed.

A live commit costs 56 to 70 µs of CPU in the store, Raft log and change feed included, at 20,000 accounts.

## Small repositories

With 18 records per account (150,000 accounts through real hosts, all five apps), a new view took in 120,000 records/s
and 6,600 repositories/s, and was ready after 31 s: 86,000 records/s overall. The state machine was 98% busy, at 148 µs
per account: 53 in memtable inserts, 24 in handle results, 24 waiting for prefetches (the two overlap), and 20 in
something that we had dismissed as rare. A record key that is not a TID was placed among the TIDs by a 62-step binary
search, and every profile (`self`) has about ten index entries. It is now computed directly (5a0e4fb).

That commit, which also prefetches handle results, cut the state machine's CPU time from 148 to 114 µs per account,
and did not raise the rate: a second run took 35 s (77,000 records/s), with the state machine 67% busy. Our unconfirmed
explanation is that it now waits for input, because the engine keeps only two bulk batches in flight, which protects
live commits that nobody reads yet. Sorting and writing the deferred lists took about a fifth of both runs.

## Remaining distance

With 4 cores and 100 records per account, the sink alone now takes 200,000 likes/s. The limit is the one goroutine: about eight random memtable inserts per account at 3 to 5 µs each on this machine,
and 1.5 µs per record. 300,000 records/s was not reached with one partition here, and 1,000,000 cannot be. Two things
would raise it: committing one batch while the next is applied (the commit is 36% of the serial time in a backfill and
58% in a purge), and more partitions, which share nothing. `parallel-commit.md` continues from here.

## What failed

A semaphore in the sink bounded the snapshots that were prepared and not yet applied. The sync engine delivers a
request's snapshots in groups, so each request held budget while it waited for more, and 24 of them deadlocked under
a real workload. The engine's own bound is enough (ed96f96).

## Ingesting after all

The first table rejects ingestion because a table is durable before the commands that precede it. That is harmless if no earlier command reads its keys and
the ingestion can be repeated. No command reads lists, and a deferred bucket has no rows. So one command now builds whole buckets, and the first table of each
replaces the bucket's key range, which makes a replay idempotent although counts are merge operands (8a2c18e). A bucket above 64 MiB becomes several tables, which bounds
memory. Building the lists of 8.2 million records fell from 20 s to 7 s on 6 cores. A power-loss test counts every follower twice without the replacement.

With accounts applied in parallel (`parallel-apply.md`), the limit became Pebble's one flushing goroutine. It was busy for 19 s of a 23 s backfill, with two rows per record.
Those rows cannot simply be deferred like lists, because a later commit of the account reads them. So a new account is stored as one row, a bundle, which the first command that
needs its records expands. The bundles that remain are already in key order, and become tables of the last level (cc4df1f).

| 8.9 million records, 16 cores, one run each | Rows | Bundles |
|---|---|---|
| Flushing, s | 19.1 | 8.2 |
| Committing transactions, s | 10.6 | 4.4 |
| Building tables, s | 4.9 | 7.1 |
| Level 0 at readiness | 496 MB in 11 sublevels | 56 MB in 2 |
| CPU, s | 187 | 164 |

Unlike lists, these tables must not replace their range: it also has the rows of expanded accounts, and Pebble removes those from open snapshots too. Their rows are plain
values, so a second ingestion changes nothing. Where live commits have expanded accounts all over a bucket, its tables overlap older ones and need one or two compactions;
that was not measured.

Two things failed at first. Pebble reports a compaction that an ingestion cancels as a background error, which stopped the view (d3cba5e). And the deleted bundles stayed on disk in
an idle store, at 189 to 247 bytes per like instead of 129, so they are now compacted at publication (5db658d).

A third failure gave wrong answers, and an independent check with very small tables found it. Pebble's writer options for the last level mark every deletion as obsolete, so
readers skipped the deletions in a bucket's second table, and a list kept entries that were removed during the backfill. It needed a bucket above 64 MiB, and a057a6d fixed it. Our model test had missed it
because it imitates ingestion with batches. A test now ingests overlapping tables with deletions into a real store.
