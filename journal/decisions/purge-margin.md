# The margin of a view in a purge

## Problem

`workloads/purge-random.yaml` had passed before, and failed at 3abb5d8 on the otherwise idle machine. Each view fell behind in the first
seconds, shed commits, fetched them again and stayed behind for the whole minute. Its state machine was always busy, while five cores were idle.

All figures are from one shared virtual machine with 32 vCPUs, and each is one run unless several are listed.

| Full size | Deletes p50 / p99, ms | Read p99 before / during, ms | Failed reads | Shed commits | Fetched again |
|---|---|---|---|---|---|
| 3abb5d8 | 4,000 / 14,418 | 8.4 / 298 | 61 | 38,807 | 7.5 GB |
| Early reads and the smaller claim (85eecea) | 86 / 3,645 | 6.0 / 177 | 12 | 222 | 0 |
| Also the C allocator, reused frames and fewer bulk verifiers (8e93b7b) | 76 / 538 | 5.2 / 45 | 0 | 0 | 0 |
| Also the prefault and 8 arenas (73ecee2), **on a disturbed machine** | 21,463 / 59,965 | 10.7 / refused | 171,893 | 15,515 | 4.7 GB |

The versions also differ by other work on hosts, verification and the load generator, and one view was profiled during the second and third runs.
During the last, another benchmark used about 5 cores and the disk, and two minutes later the hypervisor was taking 12% of the processors' time.
Its reads and writes were two to three times slower before the purge began. It is therefore no comparison, but it shows that the workload, which needs 26 of the 32
vCPUs, collapses without them. No run had a wrong answer, and the last one's history has no violation. **The read p99 missed its limit of 20 ms in all of them.**

## Roofline

From a profile of one view in the third run, per delete. The rows marked * include the 8,000 other commits/s.

| Stage | CPU, µs | Parallelism |
|---|---|---|
| Read the record and extract its entries | 23 | Any |
| Compaction and flush * | 18 | Background |
| Memtable * | 12 | 6 goroutines |
| Verify * | 12 | Any |
| Writers * | 4 | One per account |
| Receive from two relays *; query cache * | 3; 3 | One goroutine each |

The purge adds 2.8 cores to a view, or 56 µs per delete. No stage that is serial needs more than 4 µs, so given cores a partition could
apply about 200,000 deletes/s (calculated). The failed run reached 52,000, so its limit was waiting, not work.

## Causes

### The C allocator (1a9f758, 73ecee2)

I first blamed the first touch of pages, and that was only part of it. An execution trace of the first 3 s of a reduced purge (all 61 accounts, 30,000 deletes/s,
8 cores for all nodes) showed the readers of records in system calls for 6.1 s, of which **5.1 s were in `calloc`**. Random deletes fill Pebble's block cache
at once, and glibc extends a thread's heap with one `mprotect` per 8 KiB block. That takes the address space's lock for writing. A CPU profile hides the wait.

| | Default | Heaps writable from the start |
|---|---|---|
| A C program, 8 threads, MB/s of `calloc` | 2,574, 2,574, 2,645 | 8,843, 8,440, 8,315; with 8 arenas 8,475, 8,435, 8,262 |
| Reduced purge: time in `calloc`, s | 5.1 | 0.84 |
| Reduced purge: deletes p99, ms | 1,101 | 89 |
| Reduced purge: read p99, ms | 35 | 12 |

The machine's load average was 74 in the first of those purges and 40 in the second. With one arena per thread the setting made 72 MB per thread count against
`RLIMIT_DATA`, which aborted a relay in `test/limits`. Hence the limit of 8. `GLIBC_TUNABLES` has the same effect, but a default must not need it.

### Reads inside Apply (a8e0529)

Each batch read its records on 16 goroutines, waited for the slowest, and only then wrote. The proposer now starts the reads while up to three earlier
batches are applied. The CID that an operation proves would validate a record's entries but not its sort time, so a table of versions by key hash does.

| `BenchmarkPurge`, 600,000 deletes beside likes, 8 cores, alternately | Before | After |
|---|---|---|
| Deletes applied per second | 95,300, 99,043 | 151,063, 141,843 |
| CPU per delete, µs | 44, 42 | 39, 42 |

Followers and log replay still read inside Apply. Replay is bounded by the leader's apply time, so after a crash in a purge it can take longer than before (not measured).

### A verified frame kept its whole claim (85eecea, 8e93b7b)

The 32 MB of a source were half a second of this purge, although a verified commit of deletes retains a tenth of its frame, and a duplicate nothing.
A view was paused for 3 s in a purge of 30,000 deletes/s, with 8 cores for all nodes, at load averages of 50 to 180:

| Version | Fetched again, MB | Deletes p99, s | Refused reads |
|---|---|---|---|
| Before | 337, 876, 941 | 4.5, 10.3, 9.8 | 0, 0, 0 |
| The smaller claim, with the changes above | 0, 30, 0, 0 | 5.0, 5.3, 4.4, 5.0 | 782, 1,693, 490, 1,822 |
| Also a quarter of the verifiers while bulk output waits | 346 | 4.4 | 0 |

The second row was a regression that I had not expected: the full budget had been what kept the verifiers from taking all processors.

### Garbage collection and released pages (1645841, 552de17)

In two traces of the steady purge, most of the slowest 2% of reads fell into one garbage collection of 120 to 170 ms. Frames were 46% of the allocations.
Reusing them took a view from 430 to 295 MB/s. In the second trace many goroutines stood still together for 20 to 30 ms. The heap is largest during a collection, the
runtime releases its top after each, and `Prefault` touched each page only once. A huge page took 8.5 ms to touch here. `Prefault` now follows the releases. In a reduced purge,
`perf` samples in huge-page faults outside it fell from 231 to 5 over all nodes, and the view's resident size rose by 200 to 300 MB. The read p99 went from 21 to 18 ms, which is within the noise.

## A view without enough processors (78384dd)

On 1,000 machines, the slowest single-process views delayed other accounts by 20 to 40 s in a contiguous purge, and refused reads. Lanes only order the work. The purge kept over half of
a saturated view's CPU time, its batches were slow enough to throttle the fills, and shedding stopped for good once a stream had been late for 10 s.

The bulk weight in the sink is now a window. It halves when a batch takes 100 ms longer than the fastest recent one, or while the streams are late for a local reason, and
otherwise grows by 256. A view with readers also sheds however late it is. The runs below never made a stream that late, so they show only the window;
the delays of 20 to 40 s were not reproduced, and their link to the 10 s rule is reasoned only.

A view with `GOMAXPROCS=8` on 2 cores, 85% busy with 3,000 commits/s and 3,000 compressed reads/s, and then 50,000 contiguous deletes/s for 35 s:

| Version | Other accounts' freshness p99, ms | Refused reads | Read p99, ms | Deletes p99, s |
|---|---|---|---|---|
| Before | 7,905 | 14,888 | Refused | 17 |
| The window | 860 | 0 | 461 | 31 |
| The same, and a batch takes a quarter of it | 993 | 0 | 484 | 25 |
| A limit of 150 ms, and a factor of 3/4 | 2,529 | 3,431 | Refused | 30 |

On one core, with half of those commits and a third of the reads, the freshness p99 went from 3,195 to 686 ms, the read p99 from 2,345 to 196 ms, and
refused reads from 297 to 0. The deletes' p99 was 41 and 40 s.

The purge can pay for that, and so can mass repairs, which were not measured. With 36,000 random deletes/s and all nodes saturating 8 cores, the deletes' p99 was 1.5 s with the window, and 0.8 and 2.2 s in two versions without it,
so noise hid any cost there.

## The window's limit at full size

Alternating runs of `purge-random` on an idle machine, before the window existed. The older load generator's garbage collections add to its read p99.

| | 3abb5d8 | d2dc5c1 |
|---|---|---|
| Deletes p99, s | 68.5, 27.9, 11.1 | 0.99, 0.66, 0.96 |
| Other accounts' freshness p99, ms | 2,324, 1,300, 650 | 973, 591, 717 |
| Read p99 during the purge, ms | 625, 202, 121 | 338, 62, 57 |
| Shed commits | 52,382, 48,584, 39,841 | 0, 0, 0 |

The window then cost the purge its target, since healthy batches are often 100 ms late on a machine this busy. One run per cell, on another idle machine:

| Limit | Full size: deletes p99; other accounts' p99; read p99 | Starved view: other accounts' p99; refused reads |
|---|---|---|
| 100 ms (117425b) | **2,314 ms**; 499 ms; 97 ms | 993 ms; 0 |
| 250 ms (kept) | 824 ms; 722 ms; 143 ms | 2,007 ms; 1,812 |

A view with enough processors must keep the 2 s for deletes, so the limit is 250 ms. A starved view is still four times fresher than without the window.
**No run on one machine kept the read p99 under 20 ms during the random purge**; it was 6 ms before it.

## What failed or was not tried

- **Index blocks of 256 KiB**, to save a cache lookup per level: 141,693 and 143,000 deletes/s, and the same CPU time. Dropped.
- **Counting a delayed batch as local overload**, so that the audit waits for the streams (78384dd). One slow batch every 4 s then let a silent relay postpone the repair of a
  withheld commit without limit. Removed.
- **A higher `GOGC`** would make collections rarer for about 1.6 GB more per view (reasoned only).
- The read p99 is 75 to 125 ms in the first five seconds, while caches fill in views and hosts, and 10 to 50 ms in most later ones. It moves with the hosts' write p99 and the load generator's
  lag, which suggests the machine's saturation. A view on a machine of its own was not measured.

## Other workloads with the window

One run each at 8b05e41. `purge-contiguous`, on an idle machine, met all its thresholds: deletes took 180 ms at p99, and read p99 went from 6 to 18 ms.
`replay` with a million accounts, but with a replay of one minute, data on tmpfs and another workload beside it, repaired all 20,000 damaged repositories 3.3 s after the fault and
fetched no undamaged one. Freshness p99 was 27 ms, and one read was refused as `NotYet`. So the window did not slow a mass repair.
