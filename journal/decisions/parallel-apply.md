# Applying a view's commands on many cores

## Problem

After `parallel-commit.md`, one goroutine still applied every account of a command. On 16 cores a new view took in 180,000 records/s
against a target of 300,000, and caught up at under 40,000 commits/s. In a profile of the backfill on 6 cores that goroutine was always
busy, and a third of the whole time went to writing the deferred lists through the memtable.

The machine has 32 vCPUs and was shared, at a load average of 35 to 140. One libsecp256k1 verification, V, took 69 and 73 µs on it.
"16 cores" means `taskset` and a raised scheduling priority, with the hosts, relay and directory on other cores.

| Input | Content |
|---|---|
| Backfill | The population of `workloads/backfill.yaml` on 4 hosts: 100,000 accounts and 8.2 million records, later 8.9 million. A view with five apps and `--cache-bytes 4GiB` starts empty. The time ends when it is ready. |
| Catch-up | A copy of that view restarts with 722,808 commits of 2.7 KB waiting in one relay, and no new writes |

## Options

| Option | Verdict |
|---|---|
| Several partitions in one process | Reasoned only. Every list and count would be read from each of them, and each needs its own engine, identity mirror, log and fsync. |
| Divide a batch by account among writers | Built (8a2c18e). |
| Apply one command while the previous one is committed | Reasoned only. It needs reads through an uncommitted transaction, and the engine would bound the gain (see below). |

Accounts share only three things. Those with one DID prefix share its owner row, so they get one writer. A batch that assigns verified handles,
which only an import does, gets one writer. Lists are never read by a command, so their changes are collected and written in a second step,
divided by hash. Each writer has its own branch of the transaction, and the branches replace the shards of `parallel-commit.md`, with the same redo records.

Members have different numbers of cores, and must still produce the same state and feed offsets. So events are emitted in the order of the
updates, each update gets a fixed share of the job budget, and a rejected update no longer stops the others. A test compares the rows
and feeds of 1, 2, 5 and 16 writers.

The old prefetch mostly read rows that do not exist: the duplicate check of each like, and four reads for each new account. A Bloom filter
of those tables in memory now answers them. After a restart it is loaded by a scan, at 0.5 µs per key, and excludes nothing until then.

## Result

`c6242db` against `a0ecfaf` on 16 cores, alternately:

| Figure | Before | After |
|---|---|---|
| Backfill of 8.9 million records, s | 49.0, 50.2, 48.5 | 17.8, 19.2, 18.5 |
| The same in records/s | 178,000 to 184,000 | 465,000 to 501,000 |
| CPU per record, µs | 32, 32, 31 | 15, 15, 16 |
| Peak memory, GB | 2.1 | 3.6 |
| Catch-up, from the start of the process until ready, s | 20.6, 19.4, 18.5 | 11.8, 16.1, 15.9 |
| The same in commits/s | 35,000 to 39,000 | 45,000 to 61,000 |
| CPU per commit, µs | 163, 160, 168 | 130, 125, 140 |

A fourth run took 11.7 s, at a steady 70,000 commits/s. In other runs that we watched, the last commit was followed by about 4 s in which the view waited
for its head audit, which probably explains the two slower ones. The versions also differ by work on the engine and the directory's parser.

Each row below is one run, so differences under a tenth mean nothing.

| Change | Backfill | CPU, s |
|---|---|---|
| Before, on 6 cores that also ran the hosts | 64.9 s, of which 20 for lists | 286 |
| Writers, the filter and ingested lists (8a2c18e, not timed apart), on the same cores, with huge pages for Pebble | 46.7 s, of which 7 for lists | 199 |
| Less work per record, larger bulk batches until the view serves (1577965) and cheaper compactions (b403f18), on 16 cores | 31.3 s | 236 |
| At most four committing goroutines (03bdd1e; six since 187f5ad), with raised priority from here on | 23.9 s, 23.5 s | 180, 187 |
| Bundles (cc4df1f; see `view-backfill.md`) | 21.4 s; 17.4 s with the store in memory | 164; 151 |

## The workloads

One run each, with the data in memory and no wrong answer.

| Workload | Version | Conditions | Result |
|---|---|---|---|
| `backfill.yaml` | 2ec83f5 | 32 idle cores for all nodes | 996,000 records/s |
| `backfill.yaml` | 2ec83f5 | 16 idle cores for all nodes, the 10 hosts included | 806,000 records/s |
| `catch-up-short.yaml` | 2ec83f5 | 32 cores, a quarter of them busy at the start | Ready 14.5 s after 90 s offline at 8,000 commits/s: 7.2 times real time, restart included |
| `view-cost.yaml` | a0ecfaf | 6 cores for all nodes; a million accounts, frames of 3.9 KB, one relay | 172 µs per commit, which is 2.6 to 3.5 V with V measured at 66, 49 and 51 µs just afterwards |

So the contention of the shared machine cost the alternating runs above more than a third, or their disk and their four hosts did. The 20 minutes of `catch-up.yaml` were not run, so compaction over a backlog of
10 million commits is not measured. Frames of 5 KB would add about 10 µs, by extrapolation from the engine's share. The goal of 1.8 V is missed: in a profile of the catch-up with a million accounts, no part
dominates. Reading and verifying frames took 17%, cold reads of heads and identities 19%, compaction 12%, the writers 9% and the memtable 8%.

## What failed

- **16 goroutines inserting into one memtable** spent 17% of the process's time in allocating nodes. They take adjacent nodes from one arena, so we suppose
  that all of them wait for each page fault.
- **Removing the prefetch entirely** made a purge of random keys worse than we expected: about 30,000 deletes/s. Commits that were shed and
  fetched again arrive in runs of one account, so one writer did every read. The replaced records are read concurrently again (187f5ad); see `view-compaction.md`.
- **Handle verification** fell over 100,000 accounts behind in a backfill of a million, because each small command of results waited behind bulk
  batches. It now takes 4,096 tasks at a time, and reads no account row for them (db42ea5). That was not measured again.
- **Huge pages for Pebble's memory** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`): 109 and 114 s of CPU for the catch-up, against 106 without.

## Remaining distance

**Backfill.** While repositories are fetched, the view reaches 1,000,000 records/s on 11 cores. The goal is missed over the whole run because two phases do not
overlap with that one: reading the directory (2.5 of 17.4 s) and building the tables (5 s, of which the last 2 use one or two cores, probably for the longest list).
At 15 µs per record, 16 cores could do 1,070,000 records/s if all three overlapped perfectly. Of the CPU time, 20% reads and verifies exports, 14% extracts entries, 9% packs
records and 12% applies them. No function is above 7%. A repository of more than 4,000 records is still staged and applied by one writer.

**Catch-up.** At 130 µs per commit, 16 cores could do 123,000 commits/s, so the goal of 160,000 is beyond the roofline of this CPU cost. The present limit is lower,
and is not the store: the engine's input queue stayed at a tenth of its budget. In a trace, the one goroutine that reads the relay waited for the
engine's mutex 43% of the time. Partitions have an engine each.
