# A relay's cost per commit, with and without AVX-512

## Problem

`test/relaycost` gave 1.8 V on the shared development machine ([sync-pipeline-cost.md](sync-pipeline-cost.md)) and 2.3 to 2.6 V on an idle one
([baseline.md](../measurements/baseline.md)). The target is 2.1 V and the goal 1.0 V.

| Guess | Test | Result |
|---|---|---|
| A regression after 3ca779f | Both versions on the shared machine | No: 95 µs for 3ca779f, 97 and 100 µs for 3abb5d8 |
| The verifier's batches do not fill | `sync_signature_batch_size` | No: 499,998 signatures in 15,625 batches, so 32 each |
| A new virtual machine pays for the first touch of its memory | Profiles on the idle machine | No: system calls were 5% and clearing memory 1.5% |
| Other measurements ran beside that of `baseline.md` | The relay alone | No: 2.47, 2.19, 2.53 V |
| **The idle machine has no AVX-512** | Its profiles have no sample in `k256lanes` | Yes. With `GODEBUG=cpu.avx512f=off` the shared machine gave 2.32 V, against 2.29 to 2.36 V there for the same commit. |

Both machines call themselves "AMD EPYC": the shared one is a Zen 5, and the idle one a Zen 3 (family 25, model 1), whose flags a later run confirmed. I made five changes before I took a profile on the slow one, which I should have done first.
The benchmark now reports whether it had IFMA.

## Changes

One run on the shared machine varies by 10%, so two relays ran side by side on the same eight cores, each with `GOMAXPROCS=3` and its own
network namespace, hosts and directory. Each row is **one** such pair, and a difference below about 3% is noise. V was 52 to 57 µs.

| Change | µs per commit, before | After | Other evidence | Kept |
|---|---|---|---|---|
| One dense CLOCK cache for heads and for identities (5b828fc) | 96.0 | 94.9 | Loading heads fell from 5.6% of the profile to nothing, but the head audit rose from 2.9 to 6.0%. Resident size 1,651 to 1,455 MiB. | yes |
| Read a source only as fast as it is verified (7cebbfc) | 93.1 | 90.1 | A prototype: 95.7 to 91.0. Resident size 1,448 to 1,163 MiB. | yes |
| The head audit's pages with `go-json-experiment` (5d29afb) | | | 3.8-4.1 against 1.6-1.7 µs per head in a microbenchmark on busy cores; the audit fell from 5.6 to 3.4% | yes |
| The heap on huge pages (2ca2530) | 86.1 | 79.3 | Resident size 1,109 to 1,380 MiB | yes |
| SHA-256 in 16 AVX-512 lanes (4eca973) | 78.7 | 77.7 | Hashing fell from 17.2 to 12.6% | replaced |
| Profile-guided optimization | 76.7 | 75.6 | The first build took 440 CPU-seconds, and shares no cached package with the tests | no |
| Signatures in AVX2 lanes (cef9648), without AVX-512 | 121.1 | 99.2 | [k256-verification-in-lanes.md](k256-verification-in-lanes.md) | yes |
| SHA-256 of two messages at a time (ff3a648) | | | Below | yes |

**The cache.** The old cache of heads had four ways per set, so it evicted heads although it had a fifth more room than there were accounts.
Why the audit's share doubled is not known. It may have been falling behind before, which would have left part of its work outside the measurement.

**Pacing.** At saturation the readers filled their whole budget, so each frame waited behind 128 MiB of others and was verified from main memory. A reader now
waits while it has two batches per verifier in the queue. Lowering the budget instead would also limit the inputs that wait for a distant directory
(reasoned, not measured). A full budget was also the evidence that this node, and not the source, is the cause of a delay. The replacement is a reader that waits for a quarter of
the time. One wait would not do: a relay could then postpone the head audit by sending its commits in small bursts.

**Huge pages** were dropped earlier because their gain was within the noise of sequential runs. Their first touch can stall a goroutine for 10 ms
([write-stalls.md](../bugs/write-stalls.md)), so the relay faults them in ahead of its heap, as the view does. Pages that the runtime released and then reused stalled it
all the same, which 552de17 addresses. Its tail latency with them was not measured here.

**Hashing.** A commit hashes its blocks, every key in the nodes that it reads, and the inverted nodes, each of which depends on the one below it. So
blocks and keys are hashed in batches, and the trees of several commits are encoded in lockstep. Nothing is skipped. `BenchmarkCheckCommitsTogether`,
50,000 records, three alternating runs, in µs per commit:

| Hashing | Commits in lockstep | µs |
|---|---|---|
| `crypto/sha256` | 32 | 22.0, 21.6, 22.5 |
| 16 AVX-512 lanes | 32 | 17.6, 17.2, 17.8 |
| Two interleaved messages with the SHA extensions | 32 | 18.9, 19.2, 19.1 |
| The same | 8 (chosen) | 18.7, 19.5, 19.3 |
| The same | 4 | 18.1, 19.5, 19.4 |
| The same | 1 | 21.6, 21.8, 21.4 |

Sixteen lanes take 27 ns per block when all are busy, two messages 38 ns, and the library 62 ns. The lanes win by 1.5 µs per commit, but only on machines that
are already far below the target, so one routine serves all. It agreed with `crypto/sha256` on 20 million generated messages. In the last row a lone
message was computed in both halves of the routine; it now goes to the library.

A cache of key heights was not tried. The benchmark's repositories share their records, so it would show a gain that real ones would not.

## Result

```sh
go test ./test/relaycost -bench . -benchtime 1x -timeout 0 -binary $PWD/mumble -data-dir DIR
```

One million accounts, 500,000 commits of 4,783 bytes, `GOMAXPROCS=4`, with fsync, the head audit and one subscriber. The versions alternated, and every run is
listed. The idle machine gave the benchmark six cores, and the shared one eight. fd76d72 also has unrelated changes, of which de6ce7d makes an fsync cheaper.

| Machine | Version | µs per commit | V, µs | In V | Commits/s |
|---|---|---|---|---|---|
| Idle Zen 3, AVX2 | 3abb5d8 | 144, 119, 119 | 52.8, 43.8, 51.7 | 2.72, 2.71, 2.30 | 26,000-32,500 |
| | fd76d72 | 87, 81, 91 | 43.2, 41.0, 45.6 | **2.02, 1.97, 2.00** | 40,400-45,800 |
| Shared Zen 5, IFMA | 3abb5d8 | 91, 88, 92 | 56.1, 56.0, 56.9 | 1.62, 1.58, 1.62 | 35,300-37,600 |
| | fd76d72, before its last rebase | 75, 75, 74 | 55.7, 55.3, 56.0 | **1.35, 1.36, 1.32** | 43,600-47,900 |

An earlier series on an idle machine, before the AVX2 routines and with the profiler on for 5 s, gave 2.47, 2.19 and 2.53 V for 3abb5d8 (101, 125, 108 µs),
and 2.36, 2.29 and 2.31 V for 4eca973 (95, 91, 106 µs).

**The target holds on both machines, but without AVX-512 by only 4 to 6%**, which is less than the older version's spread. The goal is missed on both.
V itself varies from 40 to 57 µs, probably with the load on the physical host, and a slow V lowers the ratio: no idle machine with IFMA was measured.
A processor without AVX2, or of another architecture, still pays a whole V for each signature. The view shares all changes but the heap's, and was not measured again.

## Roofline

The profile of a side-by-side run with IFMA, at 72 µs or 1.27 V. The floors are estimates.

| Stage | Share | µs | Floor, µs |
|---|---|---|---|
| Signature | 16% | 12 | 7, as in a microbenchmark. With AVX2 it was 41 µs of 99, against 32 in a microbenchmark. |
| SHA-256 | 15% | 11 | 6, in sixteen full lanes |
| Decode the frame and its nodes, invert, encode | 18% | 13 | 8, with warm caches |
| Read from the socket, append, fsync, send | 16% | 12 | 7: three copies by the kernel |
| Heads: memtable and compaction | 7% | 5 | 1, for heads in memory with a snapshot |
| Envelopes, admission, ordering, batching | 10% | 7 | 3 |
| Identity lookups; head audit | 5%; 3% | 6 | 2 |
| Garbage collection, scheduler and the rest | 10% | 7 | 2 |

The floors sum to 36 µs, or 0.65 V, so the goal is possible with IFMA. It needs 16 µs more, and no single change is worth over 5: reusing the buffers of small frames and
log chunks, which needs an owner for each; heads outside Pebble; the wide hashing again. With AVX2 the signature alone is about 0.55 V and the floors sum to about 1.1 V, so there the goal
also needs cheaper field arithmetic. None of that was built.
