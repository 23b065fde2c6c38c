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
  TLB misses explained the flat profile. A second trial is below.
- **Profile-guided optimization**: 443, 396, 406 µs against 388, 408, 388.

## What remains

The steady-state profile is flat: compaction 13%, net/http and its system calls 12%, loading uncached nodes 12%, the
signature 9%, applying 8%, tree editing 6%, the Raft log 5%, authentication 4%, and allocation 8% across all of them.
Every step other than the signature costs two to three times its isolated figure, which suggests cache and memory
contention; I had no hardware counters to confirm it.

## Comparing side by side

Consecutive runs on the shared machine cannot resolve 5%. For the rows below, both versions ran at the same time on the
same four cores, each with its own copy of the store and its own client, so that they met the same contention. The load
average was 70 to 145. The stores had 100,000 or 140,000 accounts, frames averaged 2.7 to 3.1 KB, and each host took
2,400 to 5,000 commits/s for 80,000 to 200,000 commits. These runs are short and small, so they rank changes and do not
show that the target is met.

| Change | µs per commit, without / with | Kept |
|---|---|---|
| The Go heap on huge pages | 383 / 354, 353 / 331 | Yes. An idle host grows by 1 MiB and starts with 0.06 s more CPU |
| The same, and Pebble's memory too (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 327 / 307 | No gain over the heap alone was visible |
| A bloom filter of repositories in each table ("Skip the tables that lack a repository when loading its tree") | 312 / 317 | No |

**Alternating runs did not confirm the gain of huge pages**: 288, 323, 299 µs without and 295, 317, 296 µs with them
(one host at a time, 140,000 accounts, 50,000 commits each, load average 65 to 76). Either the gain needs processes that
share cores, or these runs were too short or noisy. The 6 to 8% in the commit's message holds only side by side. The
change stays because it cost nothing measurable.

The filter cut loading nodes from 6.7% to 5.8% of the profile, and from 7.0% to 5.6% in a second pair. I had expected
twice that. These stores have few levels; it may be worth another trial with a million accounts in steady state.

Reasoned about from the profile, and not built:

- **Writes without net/http.** The server's work outside the handler is 16% of a commit, and half of that is the two
  system calls that any server makes. The view's fast path gives a connection back to net/http at any other request, and
  a host's connections mix writes with proxied reads, so only a pure writer such as a benchmark would gain the other half.
- **Fewer allocations.** A commit allocates about 30 KB and allocation takes 11%, but no call site in the host has more
  than 0.7%. The frame is copied four times: into the command, by Raft, and into each of the two logs.
- **A larger `GOGC`.** Marking and sweeping take about 5%, so doubling it could save half of that for half as much heap again.

## Distance to the roofline

With huge pages a commit costs 295 to 354 µs, or 5.5 to 6.6 V, on these small stores. That is about twice the 170 µs sum
of the parts. **The target of 5.6 V is not met, and a million accounts remain unmeasured**; the 500,000-account runs above
suggest 6 to 8 V. V was measured on a quieter machine: the signature took about 40 µs in these runs instead of 31.
No remaining item exceeds 14%, so the target needs several of the changes above together, and the goal a different design.

Below saturation it is worse. `workloads/cost.yaml`, with 400,000 accounts, 32 threads per node and 10,000 commits/s,
measured a median of 656 µs before huge pages.

## Open: periodic stalls

On separate machines at 4,000 commits/s, a host stalls writes for 200 to 400 ms about every 6 s. The cause has not been
measured. By the code, three things have that period: the flush that 128 MiB of Raft log forces, followed by the removal
of four segments; the rotation of the event log, whose fsyncs run in the applier; and garbage collection. Group commits
above 0.1 s in the Raft log's fsync histogram would point to the first.
