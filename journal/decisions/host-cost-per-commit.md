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

The sections up to "Distance to the roofline" describe the first series of changes, and "A million accounts" the second.
The current figures are under "Meeting the target".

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
change was later removed, because it stalled writes ([write-stalls.md](../bugs/write-stalls.md)).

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

## A million accounts

```sh
go build -o mumble ./cmd/mumble
go test ./test/hostcost -bench Saturation -benchtime 1x -timeout 0 -binary $PWD/mumble -data-dir DIR -warmup 20s -duration 45s
```

One member with `GOMAXPROCS=4`, 512 MiB of cache, one subscriber and 256 closed-loop connections, on ext4. The store has
17 million records in 3 GB. 100 accounts of 100,000 records take 65% of the writes, 20,000 of 200 records take 20%, and the
rest go to accounts that are almost never cached. Frames average 5.0 KB. V is measured during each run, with warm caches,
on the same six cores. The load average was 40 to 85 on 32 cores. The versions alternated, each on its copy of the store.

| Version | µs per commit | V, µs | V per commit | Commits/s |
|---|---|---|---|---|
| Before b2672bf | 457, 418, 380 | 54, 49, 43 | 8.4, 8.6, 8.8 | 8,000, 8,400, 9,700 |
| 4bedc05 | 319, 316, 310 | 49, 47, 48 | 6.5, 6.7, 6.4 | 11,000, 11,200, 10,700 |

**The target of 5.6 V is missed by about 17%.** Two more runs gave 7.3 V, with 2 GiB of cache that was still being
touched for the first time, and 7.5 V, partly under `perf`. One run of 25 s reached 5.5 V, with the heap on huge pages and
the hand-written HTTP loop, which were both removed. A minute is short for an LSM tree: compaction was 3.5 to 6% of these
profiles, and may be more in the long run.

| Change | Effect, as shares of the profile unless stated |
|---|---|
| Rows refer to the nodes and records in the command's frame; the archive, command and Raft write buffers are reused; a new node takes the memory of the one that it replaces (bdb6e41) | Allocation falls from 48 to about 25 KB per commit (estimated from two allocation profiles) |
| Level 0 collects eight flushes instead of two; MinLZ instead of Snappy; the table filter is back (bdb6e41) | Compaction 16% to 7%, part of it a backlog of the load. Loading nodes stays at 7% despite the deeper level 0 |
| A pooled HMAC, and claims read without a JSON parser (bdb6e41) | Decoding the token 2.1% to 1.0% |
| Those three together, 200,000 accounts, one run each | 7.6 to 5.4 V |
| Tables are written in pieces of 256 KiB (dc1be29) | Their writes 5% to under 1%, in different windows |
| Deferred node rows (0a7c9a1, [host-repository-storage.md](host-repository-storage.md)) | Memtable insertion 9.4% to 4.7%, the applier 14% to 9%; 6.0 to 5.5 V in one run each |
| Runs of small writes served outside net/http (b80f5f1, reverted in c0f5793) | Side by side, 20,000 accounts, data in memory: 205 and 224 µs with it, 230 and 240 without, which is twice the estimate in the revert's message. It parsed HTTP itself, and helps only connections that carry nothing else |
| The heap on small pages | The same method: 209 and 208 µs with huge pages, 217 and 199 without, so no difference at that size |

Sorting rows, and keeping the frame in only one log, were not built. The second log's copy, write and fsync are about 2.5%.

### The measured roofline

The profile of the last run, scaled to its 310 µs. A signature takes 41 µs here, 0.85 V, against 0.57 V by itself: under
load every step is about half as slow again as in isolation.

| Step | µs | Avoidable |
|---|---|---|
| Signature | 41 | No. About 6 µs is the library's own SHA-256 for the nonce |
| Socket reads and writes for the request | 22 | No |
| The rest of net/http | 22 | Most, as the reverted loop showed |
| Token, account, JSON and schema | 27 | A third, by decoding the account once |
| Decoding, editing, hashing and proving the tree | 31 | No |
| The node cache, and rows | 19 | Half, by evicting closed nodes from busy trees |
| Loading uncached nodes | 28 | Only with the trees of all accounts in memory |
| Raft, its log and fsync | 25 | The library's copy of each command, 4 µs |
| Applying | 27 | Little: 4.6 rows for a busy account |
| Flushes and compaction | 11 | No |
| Event log and subscriber | 7 | The second write |
| Garbage collection, scheduler, response and the rest | 50 | Perhaps a third |

The steps that any host of this protocol has (signature, sockets, validation, tree, one durable log) add up to about
135 µs, which is the goal of 2.8 V, before anything is stored or loaded. So the goal is out of reach on this machine. The
target, 270 µs, is not: the last column adds up to about 60 µs, in pieces of 1 to 7%. The largest is a write path on
fasthttp's parser, shared with the view's.

Below saturation, at 4,000 commits/s, a commit costs 400 to 500 µs, because batches are small and threads sleep and wake.

## Meeting the target

On an idle machine the second series cost 5.7 to 5.9 V ([baseline.md](../measurements/baseline.md)). These runs use the command of
"A million accounts" on six cores, with `-duration 35s` and frames of 4.9 to 5.0 KB. The versions alternated. "Before" is
3abb5d8, which already has the connection loop of the next table.

| Machine | Version | µs per commit | V, µs | V per commit |
|---|---|---|---|---|
| Otherwise idle, no AVX-512 | Before | 226, 231, 277, 240, 225 | 41, 47, 54, 46, 41 | 5.47, 4.88, 5.15, 5.25, 5.53 |
| | 1cd0ba0 | 187, 234, 234, 204, 211 | 40, 57, 54, 41, 45 | **4.67, 4.14, 4.34, 4.95, 4.64** |
| Another of that kind; its virtual CPUs waited for the hypervisor in three runs | Before | 220, 326, 280, 283 | 54, 58, 52, 48 | 4.08, 5.64, 5.34, 5.90 |
| | 85eecea | 196, 299, 230, 250 | 46, 58, 43, 54 | 4.25, 5.14, 5.37, 4.64 |
| The shared machine, load average 21 to 85 | Before | 308, 281, 301 | 57, 57, 55 | 5.43, 4.94, 5.44 |
| | fd76d72 | 250, 252, 250 | 52, 55, 53 | 4.78, 4.59, 4.74 |

**The target of 5.6 V is met in all twelve runs, with a median of 4.65 V. The goal of 2.8 V is not.** The medians of CPU
time fell by 9, 15 and 17%. The resident size rose by about 0.15 GiB, to 2.5 GiB.

The ratio is noisier than these gains. V is bound by arithmetic and a commit by memory latency, so other tenants move them
separately, and "Before" also met the target in ten of its twelve runs here. With two hosts on eight cores at a load
average of 90, the new version once reached 5.9 V. The runs last a minute, so the earlier caveat about compaction holds.

### Each change

Two hosts ran at the same time on the same eight cores of the shared machine, each from a hard-linked copy of one store, for
22 to 25 s after 20 s of warm-up. Each row builds on the kept rows above it, except the first, which was measured last. A single
pair resolves about 3%.

| Change | µs per commit, without / with | Kept |
|---|---|---|
| Runs of small writes in the view's connection loop, on fasthttp's parser (500356d) | 277 / 256, 288 / 268, 266 / 248 | Yes. Alternating runs had not resolved this 7% |
| The heap on huge pages, faulted in ahead of use (1501fec) | 340 / 318, 313 / 293 | Yes, for 270 MiB |
| The processor released before an fsync (de6ce7d) | 303 / 288 | Yes |
| `runtime.Gosched` in the Raft driver, to collect more proposals | 308 / 308 | No |
| A tree's latest nodes in a list instead of its map (8a8ead6) | Lookups and replacement: 3.5% to 1.6% of the profile | Yes |
| Reused response buffer and node source, a body buffer of the exact size (0ad2818) | Allocation: 8.4% to 5.8% of the profile, with the rows above and below | Yes |
| A sole voter's appender submits the proposals after its fsync (7016798) | 293 / 273; with the two rows above, 302 / 282. Raft itself: 3.2% to 1.5% of the profile | Yes. The first pair overstates it |
| Table blocks of 4 KiB instead of 16, on a store built with them (in memory, so only shares compare) | Loading nodes 10.8% / 10.6%, compaction 9% / 12% | No |
| Comparing CIDs by their first 64 bits | Sorting a commit's nodes: 0.7% / 0.7% | No |
| Profile-guided optimization | 274 / 277, 268 / 274 | No, for the second time |

**The largest avoidable cost was not in Go's profile.** The threads' times in `/proc/PID/task` showed that the runtime's
monitor thread took 6% of the process, and woke 4,900 times a second. It polls every 20 µs for 50 rounds after it takes a
processor from a thread in a system call, and a saturated host has up to 1,000 fsyncs a second, so it never backed off. In a
virtual machine each of its sleeps cost about 40 µs of CPU. `store.SyncData` tells the runtime that the call will block, so
the monitor has nothing to take. Its wakeups fell from about 0.35 per commit to between 0.03 and 0.2. The price is two
`go:linkname` references to functions that the runtime has promised to keep. A larger timer slack would also slow the
monitor, but it would apply to every thread, so I did not build it.

The driver used to pass one or two proposals to Raft at a time, and each such step allocates its messages. A group of
several members still does, because its followers can append during the leader's fsync.

Huge pages had been removed for their stalls ([write-stalls.md](../bugs/write-stalls.md)). With them and the released processor,
4,000 writes/s had a p99 of 60 ms and a maximum of 174 ms, against 184 and 447 ms beside it without them (one pair, load
average 90). A restart took 2.0 s against 2.5 s (one run each). That pair cost 505 against 537 µs per commit: below saturation,
a commit still costs about twice as much.

### The remaining distance

A profile with all kept changes, scaled to 220 µs. The machine has no hardware counters, but trivial steps are slow in it
(0.9 µs to format a time, or to search a context), so most of the excess over the isolated costs is probably cache misses.

| Step | Share | µs | What would remove it |
|---|---|---|---|
| Signature | 15% | 33 | 2% is the nonce's SHA-256, which the library computes without the CPU's instructions. That needs our own RFC 6979 |
| Socket reads and writes | 9% | 20 | Nothing |
| Loading uncached nodes | 11% | 24 | The trees of all accounts in memory. Reading blocks is 5%, and opening the tables of each level 2.5% |
| Memtable, flushes and compaction | 12% | 26 | A store that is not sorted |
| Two logs, Raft and the subscriber | 8% | 18 | One log, and a Raft library that does not copy commands |
| Garbage collection, scheduler and prefaulting | 7% | 15 | 1%, for 0.7 GiB more heap (reasoned) |
| HTTP, token, JSON, schema, tree, frame, applying, response | 38% | 84 | About a hundred functions, of which only hashing exceeds 1.3% |

The goal is about 130 µs. The signature, the sockets and the last row are 137 µs before anything is stored or loaded.

## Other endpoints

`go test ./internal/host -run '^$' -bench Endpoints -benchtime 200ms`, one run, load average 45, in ms:

| Method | 100 records | 1,000,000 records |
|---|---|---|
| `repo.getRecord` | 0.14 | 0.12 |
| `repo.listRecords` from a random cursor | 0.41 | 0.37 |
| `sync.getRecord` (a proof) | 0.31 | 0.71 |
| `repo.createRecord` | 1.2 | 0.9 |
| `repo.applyWrites`, 200 random keys | 4.7 | 35 |
| `sync.getRepo` | 0.87 | 1,853 |
| `repo.importRepo` | 5.4 | 1,860 |
| `sync.getBlocks` of an absent block | 0.56 | 1,282 |
| `server.createAccount`, without and with a password | 2.8, 52 | 3.2, 59 |

A million signups from 256 connections cost the host 463 µs each: 28% is two signatures and a public key, and most of the
rest two HTTP exchanges. A loaded record cost 40 µs before these changes and 32 µs after (20,000 accounts, two runs each).

The worst gap was the restart, during which a single member serves nothing. After SIGKILL under load with a million
accounts (`BenchmarkRestart`), loading the accounts in eight concurrent ranges, into presized tables, took it from 3.6, 4.0
and 4.5 s to 2.6, 1.9 and 2.4 s.

## Batching below saturation

At 2,000 commits/s a commit cost about 500 µs, against about 200 at saturation: nearly every one had its own fsync, store
batch, thread wakeups and write to the subscriber. Three hosts ran side by side on a busy machine, once
(`BenchmarkLatency`, 5,000 accounts, 2 processors):

| Version | µs per commit |
|---|---|
| No delay | 479 |
| Hold requests for 4 ms before building their commits, for warm caches | 419 |
| **Build at once, and hold the commands for 4 ms** | 377 |

I expected the first to win. Its commands probably still leave one by one as they are built, and so share less. The kept version
holds them for 5 ms, above 400 commands/s, and only while that does not slow the clients ([host-fairness.md](host-fairness.md)).
Alternating with bbd5010 on an otherwise idle machine, beside two other benchmarks on other cores:

| Members | Version | µs per commit, all members | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| 1 | bbd5010 | 506, 500, 487 | 1.6 to 1.7 | 7.6 to 9.2 |
| 1 | 7022335 | 299, 317, 286 | 5.2 to 5.4 | 10.1 to 10.6 |
| 3, two thirds of the writes forwarded | bbd5010 | 1,869, 1,725, 1,705 | 2.6 to 3.2 | 7.2 to 11.8 |
| 3, the same | 7022335 | 942, 952, 976 | 6.4 to 6.6 | 11.3 to 11.7 |

The price is 3.5 ms on the median write and 2 ms on the 99th percentile.

## Writes outside net/http, measured again

Two pairs, side by side on a busy machine, with and without `fastconn`: `createRecord` took 187 against 204 µs and 181
against 208 µs, and merged `deleteRecord` calls reached 16,940 against 14,750 and 5,162 against 4,444 a second. That is 9
to 16%, at the 15% that it must gain to stay. It stays, because `host-retry-storm` has less margin than that.
