# CPU per commit in the sync pipeline

## Problem

Every relay and view verifies every commit. Once eight signatures could be checked for about the price of one, the question was how to
get eight together without adding latency, and what else then dominates.

`go test ./internal/sync/reposync -run - -bench Pipeline -benchtime 40000x` measures a view's engine from two relays' sockets to a sink that
stores nothing: 256 skewed accounts of 1,000 records, frames of 2.7 KB. The CPU time includes the mock relays and the directory. `peak`
sends 8,000 commits/s, four frames to a write; `backlog` sends everything at once. The machine was shared, with a load average of 30
to 70 on 32 cores, and `GOMAXPROCS` was 4. Versions were run alternately.

## Roofline

The profile of `backlog`, which has almost no wakeups, in µs per commit:

| Stage | Measured | Floor |
|---|---|---|
| Decode, hash, invert | 15 | about 5: SHA-256 of the frame and of the inverted nodes (estimate) |
| Signature, in batches of 32 | 9.5 | 7 |
| Reading two copies from sockets into their own buffers | 9 | 3: the system calls alone |
| Reading both envelopes | 3 | |
| Admission, ordering and batching, under the mutex | 7.5 | |
| Mock relays, directory, garbage collection, scheduler and the rest | 9 | |
| Total | 49-54 | |

That is 64,000-67,000 commits/s on 4 cores. By extrapolation, the 7.5 µs under the mutex limit one engine to about 130,000 commits/s,
16 times the peak rate; partitions have one engine each. The indexer's serial apply is slower than that, so the mutex was not split.

At `peak` the same work costs twice as much. The difference is 4,000 socket wakeups per second, half of the cost of which is the
mock senders', and cold caches after each.

## Changes

| Change | `peak`, µs per commit | Kept |
|---|---|---|
| Start: a verifier takes whatever is queued at once | 124, 132, 135 | |
| Live inputs wait for a batch of 32, or until one has passed its barrier (baa7b15) | 112, 115, 115 | yes |
| One relay as heads only (see `relay-heads-only.md`; its own baseline was 107, 108, 111) | 80, 83, 84 | as a switch |

The wait needs no timer and hides behind the identity barrier, which an input has to pass anyway. What it adds to freshness is the
verification of at most 31 inputs after the barrier: under 1 ms by the table above. Before it, a real relay at 8,000 commits/s from 8
hosts averaged 6.5 signatures to a batch. The same commit stopped allocating for duplicates (11,250 to 10,600 bytes per commit),
whose time I could not separate from the noise.

My first version counted how many inputs were due. With sources served in turn, a verifier could take others instead and leave an
overdue input until the next frame arrived. It now counts the overdue inputs themselves.

A trace of a view's catch-up on 16 cores showed its readers waiting for the mutex twice per read, for 0.48 and 0.37 s of 2 s. The second
acquisition, which only checked the memory budget, is gone. On 6 cores `backlog` shows no difference beyond the noise (50 to 57 µs before, 48
to 51 after), and 16 cores were not measured again.

## One signature for a run of commits

A commit's signed `prev` covers its predecessor, so the last signature of a run could vouch for all of it. I built that within a
verifier's batch (4562d74, "Try one signature check for a run of commits linked by the signed prev"). On `backlog`, where runs are
longest, it gave 47.8, 50.0 and 51.8 µs against 48.5, 50.8 and 53.6: within the noise, and it can never save more than the 7 µs of
a signature. It also lets a host get a commit with an invalid signature applied, and republished by an honest relay, which views would
then demote. Removed.

## A whole relay at saturation

The figures above leave out storage, and 256 accounts fit every cache. `test/relaycost` measures a relay's process with default settings and
`GOMAXPROCS=4`: 1 million K-256 accounts on six hosts, 500,000 commits with lognormal activity, frames of 4,783 bytes, the head audit, fsync
and one subscriber. The hosts replay logs that were signed beforehand. V is sampled on the same six cores during the run. The machine was
shared, with a load average of 30 to 90 on 32 cores, which inflates cache misses more than V.

| Version | µs per commit | V, µs | In V | Commits/s |
|---|---|---|---|---|
| Start (cf3a757) | 94, 99, 105 | 46, 49, 47 | 2.05, 2.01, 2.25 | 27,000-38,000 |
| Row caches get 13/16 of the memory instead of 7/16 | 97 | 53 | 1.82 | 34,000 |
| Also no compression in its stores, and huge pages | 90 | 52 | 1.73 | 38,000 |
| The same without huge pages (3ca779f) | 85, 79 | 46, 45 | 1.83, 1.76 | 35,000-38,000 |

Only the last two runs of the first row alternated with the last row. In the profiles, the caches cut identity lookups from 15% to 5%, and
compaction, which their smaller memtable had raised to 7%, fell to 4% without compression. Huge pages were dropped: their gain is within the
noise, and their first touch stalled hosts on the same machines.

So the relay was under 2.1 V here, and far from 1.0 V. **On an idle machine the same benchmark gave 2.3 to 2.6 V** ([baseline.md](../measurements/baseline.md)); that machine has no AVX-512. [relay-cost-per-commit.md](relay-cost-per-commit.md) has the later work. The profile of the third row:

| Stage | Share | In V |
|---|---|---|
| Decode, hash the blocks, check key heights, invert and hash again | 30% | 0.52 |
| Signature | 14% | 0.24 |
| Read from the socket, append, fsync, send to the subscriber | 16% | 0.28 |
| Heads: cache misses, memtable, compaction | 13% | 0.22 |
| Envelopes, admission, ordering and batching | 13% | 0.22 |
| Identity lookups; head audit | 4%; 4% | 0.14 |
| Garbage collection, scheduler and the rest | 6% | 0.11 |

The first three rows are already 1.04 V, and none is bookkeeping. Reaching the goal would take all of the following, none of which was built at the time:

- SHA-256 in 16 lanes for the three kinds of hashing, which are about 15% together. It means more cryptographic assembly of our own.
- Skipping the heights of keys that a commit does not touch (6%). The previous root vouches for them in a view, but not in a relay, which
  never sees a whole tree.
- Heads in memory with a periodic snapshot, in place of Pebble. That is 5 GB for 30 million accounts.

## Repair and backfill

Whole processes with `GOMAXPROCS=4` each, one run each, on the same shared machine:

| Case | Result |
|---|---|
| A view of 30,000 accounts restarts beyond its relay's retention; 20,450 repositories lack 34,700 commits | 1.7 s from the first request to the last change queued: 12,000 repositories/s on 3.7 cores |
| An empty view backfills 15,000 repositories with 915,000 records | ready after 6.5 s: 140,000 records/s on 3.2 cores |

In the backfill, reading and verifying exports was about a quarter of the view's CPU time, or 5 µs per record. The rest is indexing
and storage. Both stores fit in memory. With a million accounts on 8 cores, an earlier version repaired only 1,500 repositories/s,
limited by the indexer's serial apply and by compaction, so these figures show what the engine can feed, not what a large view achieves.
