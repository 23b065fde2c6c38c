# One view of 30 million accounts, without loading them

## Problem

A view had been run with a million accounts at most. The target is 30 million with 60 follows each, 1.9 billion records, and
the whole run had about 70 core-hours. The real directory takes 5,200 to 13,200 operations/s, so the identities alone would
load for 40 to 100 minutes. The load generator's model also keeps every account in memory, in each generator.

Local figures are from one run each, on 4 cores of a 32-core machine whose load average was 50 to 130.

## What is real and what is generated

| Part | In `mumble bench synthetic` |
|---|---|
| Indexers, query nodes | The unmodified binary. They validate every operation, signature and block. |
| Directory | Generated. It signs each genesis operation again when it is exported, and validates the one real update. |
| Hosts | Generated. They keep 96 bytes per account (root and signature) and the later commits, and rebuild records and MST for each request. |
| Relays | Generated. They merge the hosts' streams without verification. A real relay has no partitions, and would need 30 million identities and heads on one machine: at the 100 µs per identity that an indexer took here, 50 core-minutes before the heads (calculated). |
| Writes | Calls inside the hosts. Freshness therefore lacks a real host's and relay's fsync and verification. |

The hosts are few and equally large, so the run says nothing about 400 hosts or their skew. Repositories have 63.5 records on
average and at most about 700, and no likes before the run.

## Choices

| Question | Options | Choice |
|---|---|---|
| DIDs for follow records | A DID is the hash of a signed operation, about 100 µs each (a third for the public key, a third for the signature). Deriving 60 per repository would cost 40 times the repository itself. | One table of 450 MB, computed in ranges and copied between generators. |
| Exporting 30 million operations | One machine would sign for 50 core-minutes. A directory on each generator would not be linearizable for the migration. Storing keys and signatures needs 3 GB and a second encoder. (All reasoned.) | One directory, which redirects pages that end before the last genesis operation to the hosts. |
| Coordination | A process that drives the others, or blocking GET requests between equals | The latter. A generator announces four events, and everything else is scheduled from the agreed start. |
| Timing 600,000 repairs | Polling all of them is 40,000 requests/s beside the repair (calculated). A minimum revision would make the view prioritize them. | The hosts time every first fetch. About 3,000 are polled after their fetch, and all are compared at the end. |
| Compressing exports | The tunnel costs about 15 µs per KB on each side, 220 µs for a repository of 14.5 KB (calculated). | None: real hosts do not, and the view is unmodified. |

## What failed

- **The directory collapsed under 32 empty mirrors.** A barrier asks for 1,000 entries, which took 100 ms to sign. The mirrors timed
  out, started further reads, and had 1,847 identities after nine minutes. The synthetic directory now answers a barrier with four
  entries, and a mirror keeps one read in flight until its first has completed.
- **18 of 32 partitions became ready with almost no data.** Hosts signed each head when it was first listed, behind hundreds of
  exports, and some listings timed out. A view counted a host whose listing had failed once as caught up. That was a fault of the
  product: it would have served wrong counts, and lost the deferred lists. A backfill now waits through failed listings. The hosts also
  sign all heads before they serve, which keeps that cost out of the backfill time, and bound their concurrent exports.
- **No reader followed the migrating account.** Its followers were every fourth account, and there were four hosts. They are now a permutation's prefix.

## Rehearsal of one partition

750,000 accounts and 47.6 million records, 80% of a partition of the large run, with the generator on the same 4 cores and an
8 GiB cache (d350e45).

| Phase | Measured |
|---|---|
| DID table; signing the heads | 29 s; 47 s |
| Identities | 49 s |
| Repositories | 287 s: 166,000 records/s, with the indexer on 3 cores |
| Sorting and writing the lists | 35 s |
| Indexer CPU in all | 22.4 µs per record |
| Disk | 147 bytes per record at readiness, and 102 a minute later (6,500 per account) |
| Resident size | 8.3 GB at readiness, and at most 11.2 GB, so the large run has a 5 GiB cache on 16 GiB machines |
| 15,000 repositories damaged in 15 s | Repaired 18.5 s after the first damage: gaps in 0.4 s and final commits in 3.3 s at the median. No other was fetched. |
| Migration with 200,000 followers | First post in 100 timelines within 80 ms |

We expected compaction to bound the backfill, because a store has one compaction thread on 4 cores and accounts arrive in random
order. It did not: it was 26% of the CPU time with flushes, and the rate fell only from 185,000 to 160,000 records/s.

The same run at d0c544e, which ingests a new account's records in key order, with a 5 GiB cache and on a less busy machine: ready
after 251 s (identities 33, repositories 179, lists and records 40), 14.8 µs per record, at most 8.1 GB resident, and repaired after 18.7 s.

With 32 partitions, 4 generators and a query node on those same 4 cores (80,000 accounts), every check passed. That tested the
protocol between machines, not its speed.

## Rehearsal of 32 partitions

300,000 accounts, 4,000 commits/s and 1,000 reads/s on one query node, on 24 shared cores. 100,000 repositories were damaged in 10 s.

| Run | Healthy: read p99, freshness p99 | Repaired after | Reads refused during the repair |
|---|---|---|---|
| 12,000 repairs polled, from every 10 ms | 52 ms, 81 ms | 14.6 s | 6,438, and 61,276 status requests |
| 3,000 polled every 250 ms | 82 ms, 103 ms | 15.1 s | 5,545 |
| The same with 150,000 accounts | 46 ms, 69 ms | 13.9 s | 1,118 |

No run fetched an undamaged repository or gave a wrong answer. We first blamed the polls for the refusals, since they share the query node's
limit on fills. Fewer polls changed little. In the third run the view's threads waited 282 s for a processor while they ran for 27 s, so
the machine was saturated. A read that misses the cache waits for the slowest of 32 partitions, which magnifies that.

The fan-out has a cost in health too: the 32 indexers used 9 cores, and the query node 1.5 ms per read (commits included), against
0.7 ms with one partition.
