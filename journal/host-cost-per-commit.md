# What a commit costs a host

## Problem and roofline

The target is 5.6 V of whole-process CPU per durable commit, and the goal 2.8 V. V was 54 µs here, so they are 300 and
150 µs. Adding up unit costs from isolated benchmarks gives about 170 µs:

| Step | µs |
|---|---|
| K-256 signature, in the constant-time library | 31 |
| One request through net/http | 35 |
| Token, JSON, schema | 10 |
| Tree edit, proofs and frame | 25 |
| Five rows, with compaction | 55 |
| Two log appends of 3.5 KB, a share of an fsync, one subscriber | 15 |

So the goal is below the sum of the parts of this design, and the target is not.

## Method

One host process with `GOMAXPROCS=4`, 512 MiB of cache and one subscriber; 256 closed-loop connections calling
`createRecord`; half of the writes to one account in 500, which has 3,700 records, and the rest lognormal. Frames average
3.1 to 3.7 KB. The client was a throwaway program; `workloads/cost-commit.yaml` has the same skew. The machine was shared,
with a load average of 15 to 130 on 32 cores, and one binary's figure varied by 20%. That is more than most single gains,
so those are given as shares of the CPU profile.

## Result

| Accounts | Version | µs per commit, each run |
|---|---|---|
| 50,000 | `baseline` | 416, 437, 462 |
| 50,000 | All changes below but the last two rows, alternating with it | 315, 337, 347 |
| 50,000 | The same, later | 347, 374, 371 |
| 500,000 | First run after loading | 340 |
| 500,000 | After two million more commits | 467, 455, 449, 471 |

That is 6 to 9 V: **the target was not met on this machine**, and a million accounts were not measured. Part of the last
row is the machine, where the signature went from 35 to 42 µs. The rest is the store reaching its steady state:
compaction rose from 8.5% to 13.2%, and loading uncached nodes from 10.8% to 12.0%. Short runs flatter an LSM tree.

One repository took 7,700 commits/s from 256 connections. Loading 50,000 accounts with 80 records each took 186 s of host
CPU at `baseline`, and 121 to 130 s after these changes (32 to 40 s of wall time on four cores).

## Changes

| Change | Effect |
|---|---|
| Convert the whole request to DAG-CBOR in one pass (3c67a55) | Input and validation: 6.0% to 3.8% of a commit, 32% to 22% of a bulk load |
| Check the token's HMAC directly instead of with a JWT library (60a71d7) | Token check: 3.7% to 2.0% |
| Keep accounts as encoded rows under pointer-free keys (7420e3f) | Marking: 10.8% to 8.2% at 100,000 accounts, with the two rows above; decoding adds 2.5%. Marking is 3.5% at 500,000 accounts with the next row |
| One buffer per cached tree instead of one object per node (7f44467) | Marking: 8.2% to 2.9% |
| 16 KiB blocks, no compression in level 0 (22fb3ad) | Compaction: 12.7% to 9.2%; the total did not move measurably |
| One lock acquisition per batch and less decoding in the applier (6ffb127) | Found in a trace of a three-member host, where that lock took 11% of the applier's time; not timed by itself |
| Load accounts without decoding them (57b0307) | Restart with 500,000 accounts: 3.1, 2.5, 2.6 s to 1.6, 1.7, 1.7 s |

The encoded accounts gain nothing at 100,000 accounts. They are kept because marking seven objects per account grows
with the population, and decoding does not; that is reasoning, since the old layout was not run at 500,000.

## What did not help

- **Transparent huge pages** for the Go heap and for malloc: 363, 366, 424 µs against 347, 374, 371. I had guessed that
  TLB misses explained the flat profile.
- **Profile-guided optimization**: 443, 396, 406 µs against 388, 408, 388.

## What remains

The steady-state profile is flat: compaction 13%, net/http and its system calls 12%, loading uncached nodes 12%, the
signature 9%, applying 8%, tree editing 6%, the Raft log 5%, authentication 4%, and allocation 8% across all of them.
Every step other than the signature costs two to three times its isolated figure, which suggests cache and memory
contention; I had no hardware counters to confirm it. The next things to try are bloom filters by repository, so that a
cold load skips the levels that lack it, and writing the upper nodes only when a tree leaves the cache.
