# The workloads at full size

Every run is listed, in order. The machine is a VM with 32 AMD EPYC vCPUs, 128 GiB and one virtual disk, which holds all nodes and
the load generator; fsync, verification and authentication are on. Other work (builds and tests, 1 to 9 cores) shared it except
where noted. Each configuration ran once, so the gains below are single measurements, several of them of changes made together.
Times are in milliseconds. "Check" is `mumble check` on the run's history.

## peak.yaml

100,000 accounts, 8.8 million records, 40 hosts, 3 relays, 4 views; frames of 2.6 KB and responses of 22 KB on average.

| Run | Commit | Commits/s | Reads/s | Freshness p50 / p99 | Write p99 | Read p99 | Failed reads | Check |
|---|---|---|---|---|---|---|---|---|
| 1, ended after 100 s | 13bc2d6 | 8,100 | 2,076, falling to 109 | no probe completed | 100 to 1,570 | never | 86 to 99% | no result |
| 2 | about 77c2bea (uncommitted then) | 8,139 | 17,727 | 4,321 / 22,118 | 614 | never | 14.6% | P4 violated |
| 3, nothing else running, longer warm-up | 4838f45 | 8,136 | 20,812 | 80 / 707 | 113 | 225 | 0.275% | no violation |
| 4, with priority over other work | 1cba03f | 8,136 | 20,872 | 35 / 143 | 36 | 23 | 0 | no violation |

No run had a wrong answer or a failed write. Run 4 passes every threshold, on 23 cores; [read-overload.md](../decisions/read-overload.md), [fill-cost.md](../decisions/fill-cost.md), [write-stalls.md](../bugs/write-stalls.md) and
[view-compaction.md](../decisions/view-compaction.md) have the changes before it. Run 3 met the freshness target (the maximum was 2,212), and **still failed the workload's
limit of 0.01% failed reads**: 17,221 reads got 503, nearly all from the busiest view when sampled at 190 s, and half of all during the hot post. The likely cause, not
confirmed, is that the admission queue serves the newest first in a burst, and refuses after 250 ms. It used 14.8 cores for views, 7.4 for hosts,
2.9 for relays and 2.5 for the generator, and 36 GB of memory.

![Latency over time in run 4](images/peak.svg)

### Run 1: a cold query cache stopped ingestion

With an empty cache every read needs fills. A fill query cost about 100 µs, because Pebble's `Get` opens a table in every level for each
key, and a post needs five. Fills took 42% of the busiest view, in up to 64 goroutines. The machine had over 100 runnable threads, so
the state machine's one goroutine got a fraction of a core: 190 µs of wall time per commit, which is 5,000 commits/s against 8,000.

Once a view lagged, reads with a minimum revision waited for seconds and held all 1,024 of the generator's connections to it. That, not
the view, is why answered reads fell to 100/s.

| Change | Effect |
|---|---|
| Fills in key order on two reused iterators per worker (46ed7e0) | 100 to 24 µs of CPU per query, by the profiles of runs 1 and 2; 16,000 to 65,000 queries/s |
| 8,192 records of bulk work in the sink instead of 2,048 (77c2bea) | Views had the population 122 s after loading in run 1 and 103 s in run 2, and 72 s in run 3. Not isolated. A live commit can wait four times as long behind a backlog. |
| `GOMAXPROCS` by role and node count (5c9ae5f, then two for each of 40 hosts) | Not isolated. Hosts used about 7 cores with 4 processors each and with 2, so the hoped-for saving from less spinning did not appear there. |
| Separate connections for reads with a minimum revision (810fb6c) | In run 3; reasoned only |

### Run 2: the machine has no reserve

The views lagged by up to 22 s for 160 s and then caught up unaided. For the last 130 s they held the full load, with a freshness p99 of
0.3 to 1.5 s in each 10 s. The steady state needs about 27 of the 32 cores, so filling the caches (2.7 million queries in the busiest view) and
compacting after the bulk load did not fit beside it, and neither did the 3 to 6 cores of other work.

`nice` on that other work had no effect: with `sched_autogroup_enabled`, each terminal session is one scheduling group, and all 49 processes
of the benchmark had the weight of one compiler. From 115 s into run 2 on, the benchmark's group ran at nice -20 (`/proc/PID/autogroup`).
At 200 s hosts and relays were given nice 4 as an experiment, which changed nothing visible.

| Change | Effect |
|---|---|
| Fills run one at a time for a second after a batch took 300 ms | Reasoned only |
| Memtables of up to 256 MiB instead of 128 | Compaction was 21 to 29% of a view. Not isolated. |
| **The workload changed:** a warm-up of 60 s instead of 15, in which reads reach their peak before writes do (purges: 25 s instead of 10) | The target is about the steady state. Rates, duration, seed and thresholds are the same. |

So run 3 does not show that a cold start at full load works; runs 1 and 2 are the evidence on that, and it did not. A view that
restarts at peak on a machine this full should be expected to refuse reads for a minute or more.

## Batched purges

3 million deletes at 50,000/s beside 8,000 commits/s and 20,000 reads/s; 10 hosts, 2 relays, 2 views. The targets are a p99 of 2 s for
deletes, and a read p99 under twice that before the purge. No run had a wrong answer, and the check found no violation.
Only the last run meets the first target, and **none meets the second**.

| Workload | Commit | Deletes p50 / p99 | Drain | Read p99 before / during | Other accounts' freshness p99 | Failed reads |
|---|---|---|---|---|---|---|
| `purge-contiguous` | 4838f45 | 6,554 / 36,864 | 14.2 s | 11 / 209 | 717 | 687 |
| `purge-random` | c1036f4 | 39,485 / 83,231 | 37.3 s | 15 / 535 | 3,973 | 3,677 |
| `purge-contiguous` | bc107d4 | 107 / 260 | 0.17 s | 11 / 48 | 237 | 0 |

(Two other starts of `purge-contiguous` were ended while loading, to use a newer binary.)

In the first two runs the machine was 95% busy, 2 cores of it with other work. In 4 s samples a view applied about 35,000 contiguous or 20,000 random deletes/s
beside the live commits, and its state machine was occupied all of the time, though mostly not on a processor.

- Contiguous: compaction was 43% of a view (3 cores, three quarters of it into the last level), and `CompactDeletedRanges` was active.
- Random: shedding made each view fetch about 70 MB/s of commits again from the hosts and verify them. On a shared machine that takes
  processors from the state machine whose slowness caused the shedding.

Between the two contiguous runs came the parallel commit, the cache of account rows and a base level of 128 MiB (see
[parallel-commit.md](../decisions/parallel-commit.md)), and there was less other work on the machine. They were not measured apart. The random run had only
the first of them, and was not repeated; neither was `peak.yaml`, which has none.

Not tried: a lower limit on concurrent compactions, pacing the repair of shed commits by the sink's progress, and two partitions per view.

Later runs, none with a failed read, a wrong answer or a violation:

| Workload | Commit | Conditions | Deletes p50 / p99 | Read p99 before / during | Other accounts' freshness p99 |
|---|---|---|---|---|---|
| `purge-random` | 1cba03f | 10 cores of other work, at a lower priority | 645 / 5,222 | 7 / 114 | 937 |
| `purge-contiguous` | 1cba03f | The same | 63 / 288 | 9 / 24 | 248 |

## load-steps.yaml

One run at 1cba03f, beside the same other work. `docs/images/load-steps.svg` is its plot.

| Commits/s, reads/s | Freshness p99 | Read p99 | Write p99 |
|---|---|---|---|
| 4,000, 10,000 | 29 | 5 | 4 |
| 8,000, 20,000 | 62 | 9 | 10 |
| 12,000, 30,000 | 99 | 18 | 12 |
| 16,000, 40,000 | 173 | 71 | 27 |
| 20,000, 50,000 | 376 | 261 | 119 |
| 24,000, 60,000 | 763 | The generator dropped 36% for too many unfinished requests | 209 |

## failover.yaml

Two hosts and a directory of three members each, at 8,000 commits/s and 4,000 reads/s. Cells are write p99 / freshness p99.

| Run | Commit | Before | Follower down | Host leader killed | Directory leader killed | Rolling restart | Longest disruption | Check |
|---|---|---|---|---|---|---|---|---|
| 1, failed | about 5c9ae5f (uncommitted then), with `Get` in fills | 1,173 / 2,038 | 130 / 381 | 691 / 712 | 42 / 120 | 1,495 / 1,751 | 14 s | P4 violated before the first fault |
| 2, passed | 3bf0c7f | 33 / 83 | 32 / 67 | 435 / 438 | 34 / 83 | 696 / 707 | 3 s | no violation |
| 3, passed | 1cba03f | 8 / 37 | 9 / 74 | 284 / 173 | 13 / 79 | 73 / 104 | 1 s | no violation |

Run 1's long disruptions coincided with our own builds and tests, before the scheduling group had priority, and with a cold cache. Run 2 has
that priority and the changes above, so the gain is not the code's alone. In it the death of the host's leader disrupted one second, and the
3 s, which is exactly the limit, came from the rolling restart. No write failed in either run. One and two freshness probes count as failed because
their write was retried across the failover, so the generator never learned its revision.

The benchmark's client repeats writes, which hid a fault that a plain HTTP client saw: 5 requests got EOF in 30 stops of a member, because
`http.Server.Shutdown` closes a connection on which a request is arriving. A node now sends `Connection: close` for 450 ms, closes its listener,
and shuts down 150 ms later (2c3109e). That was not measured again with the plain client.


## combined.yaml

One run, at 3bf0c7f: a replay, a migration with a stale host, a purge of 49,447 deletes/s and 12 kills, at 4,000 commits/s and 8,000 reads/s.
It had no wrong answer, all 50,032 repositories converged, and the check found no violation. The workload has no speed threshold.

| Figure | Value |
|---|---|
| Repositories damaged; fetched; fetched though undamaged | 999; 815; 0 |
| From the last damage until all was repaired | 23.8 s |
| Until every view had a withheld final commit, worst | 28.2 s |
| The migrated account's first post | 111 |
| Freshness p50 / p99 | 75 / 29,327 |
| Deletes p50; drain | 860; 12.2 s |
| Failed reads; failed writes | 129,693 (16%); 2,108, with unreplicated hosts down |

The tails follow two kills of the single-process view, which was ready again only after 20.8 s (during the purge) and 8.7 s. The larger
memtable probably lengthens that replay; it was not measured with the smaller one.

## crash, relays-down and lying

One run each, at 2008577, at the same time on 30 cores. None had a wrong answer, and the check found no violation.

| Workload | Result |
|---|---|
| `crash` | Passed: 15 faults, 50,000 repositories converged, and the slowest restart took 4.3 s. |
| `lying` | Passed, with 6 faults. |
| `relays-down` | Views converged without relays, with a median freshness of 2.4 s. **It failed its threshold** after the relays returned: freshness p99 was 2,867, and the views demoted both. |

At 1cba03f, after the changes in [head-audit.md](../decisions/head-audit.md), `relays-down` passed: freshness p99 was 968 without relays, and 29 after they returned.

## After the fixes of admission and scheduling

One run each, on two VMs with 32 cores that ran nothing else. "Lag" is the generator's at p99, and "lost" is the time for which the VM's processors
waited for the machine's. No run had a wrong answer. `directory-outage` and `distant-bulk` give a view four processors, during a catch-up and during a purge 70 ms away.
`host-retry-storm` is described in [host-fairness.md](../decisions/host-fairness.md).

| Workload | Commit | Result | Lag | Lost, s |
|---|---|---|---|---|
| `directory-outage` | b510b0a | Failed: read p99 in the catch-up 51.8 against 50. No read failed. | 2.7 | 1.2 |
| | c84ed16 | Passed: 66, after 40 before the outage | Not kept | 44 |
| `distant-bulk` | 60700da | Passed: freshness p99 245 | 2.2 | 0.9 |
| | 0c69ad0 | Passed: 320 | Not kept | Not kept |
| `host-retry-storm` | b510b0a | Failed: normal after 22 s against 10, write p99 1,567, 70 failures | 2.7 | 0.4 |
| | c84ed16 | Failed: 27 s, 2,970, 152 failures | Not kept | 0.3 |
| `purge-random` | b510b0a | Failed: deletes p99 83 s, freshness p99 7.2 s, 1.9% of reads refused | 17.8 | 6.8 |
| | c84ed16 | Failed: freshness p99 76 s, 52% of reads failed | 28 | 63 |
| `purge-contiguous` | 60700da | Failed: deletes p99 3.3 s, read p99 937, 371 reads failed | 335 | 44 |
| | 0c69ad0 | Failed: deletes p99 37 s, freshness p99 23 s, 21.5% of reads failed | 366 | 78 |
| `peak` | 60700da | Failed: 0.072% of reads refused; freshness p99 479, read p99 234 | 10.5 | 8.1 |
| | 0c69ad0 | Failed: 33% of reads failed, and freshness probes timed out | 32 | 72 |

The second run of each workload was on the VM that lost more time. Its commits also precede d4e7310 and b84e5d9, which correct the admission of fills and reads,
so the two causes are not separated. [Later runs of `peak`](cost-of-the-correctness-fixes.md) did not collapse.

### The purges beside release e71e2c6

One pair each, in turn on one VM. All four fail, and none had a wrong answer. The figures are of the whole run, and "lost" includes a run of `peak-short.yaml`.

| Workload | Commit | Deletes p50 / p99 | Freshness p99 | Read p99 | Failed reads | Write p99 | Views' input, MB/s | Lag | Lost, s |
|---|---|---|---|---|---|---|---|---|---|
| `purge-contiguous` | e71e2c6 | 61 / 266 | 197 | 20 | 0 | 44 | 111 | 5.6 | 11.1 |
| | 1e78991 | 90 / 381 | 202 | 28 | 0 | 63 | 112 | 7.6 | 5.2 |
| `purge-random` | e71e2c6 | 14,746 / 47,841 | 8,069 | 117 | 1,276 | 538 | 211 | 13.9 | 113 |
| | 1e78991 | 119,276 / 46% timed out | 49,807 | never | 99,380 | 4,588 | 153 | 27.7 | 3.5 |

**`purge-random` is worse than in the release**, although its machine lost less time, and the two runs above agree. The cause is not isolated. The views received
less per second, and hosts took 17% more CPU time per commit, so the hosts and relays need a trace as much as the views do.
[Later traces](purges-at-a-smaller-scale.md) found the causes in the views.

Three more pairs of `purge-random` ran in turn on an otherwise idle VM. 6324247 has [the spooled backlog](../bugs/purge-outlasts-the-relays-retention.md), but neither
[the reads' shared index](../bugs/slow-reads-index-all-commits.md) nor [the pause for late reads](../bugs/slow-purge-exceeds-its-share.md). All six failed, without a wrong answer, and with 13% of the processors idle.

| | e71e2c6 | 6324247 |
|---|---|---|
| Deletes p50, s | 50, 11, 19 | 36, 31, 31 |
| Freshness p99 in the purge, s | 57, 5.3, 20 | 15, 15, 22 |
| Failed reads | 24,900, 366, 1,927 | 120,500, 126,200, 166,900 |
| Commits that views fetched from hosts | 6.7, 4.2, 3.9 GB | 23, 0, 3 KB |
| Lag | 52, 16, 24 | 356, 22, 47 |
| Lost, s | 400, 13, 17 | 230, 26, 14 |

b50fbf9 has all of those fixes. One pair of each workload ran in turn on another VM. All six fail, without a wrong answer.

| Workload | Commit | Deletes p50 / p99 | Freshness p99 in the purge | Read p99 before / during | Failed reads | Write p99 | Hosts' cores before | Lag | Lost, s |
|---|---|---|---|---|---|---|---|---|---|
| `purge-random` | e71e2c6 | 34,410 / 81,590 | 31,950 | 9.6 / 1,772 | 1,664 | 1,147 | 4.5 | 440 | 40 |
| | b50fbf9 | 21,140 / 40,630 | 3,420 | 9.0 / 584 | 154 | 1,485 | 5.5 | 46 | 31 |
| `purge-contiguous` | e71e2c6 | 93 / 1,070 | 520 | 8.8 / 108 | 0 | 61 | 4.6 | 11.6 | 36 |
| | b50fbf9 | 107 / 829 | 310 | 14 / 121 | 0 | 125 | 5.5 | 12.6 | 11 |
| `directory-outage` | e71e2c6 | | | 6.0 / 402 | 0 | 19 | 2.4 | 5.2 | 1.2 |
| | b50fbf9 | | | 7.0 / 53 | 0 | 40 | 3.2 | 3.0 | 2.9 |

In `purge-random` the release's views fetched 5.4 GB of commits from hosts, and those of b50fbf9 none. The processors were 13% idle, and 5% waiting for the disk.
Hosts now take 20 to 35% more processor time than the release's at the same load. [Profiles name the cause](cost-of-the-correctness-fixes.md#the-cause-of-the-hosts-cost).
That pair of `directory-outage` ran, by mistake, without the limit on the view's processors.

### Traces of peak and the small nodes

Five VMs with 32 cores ran nothing else. "Small" nodes have `GOMAXPROCS` 2 for a host and 4 for a view, or one pinned processor, as those workloads require. The runs without it were a mistake, and settle no threshold.
b66a00b and 344db16 have the same daemons.

| VM | Workload | Commit | Small | Result | Lag | Lost, s |
|---|---|---|---|---|---|---|
| 1 | `peak` | b66a00b | | Failed: 1.1% of reads; freshness p99 886 | 24 | 21 |
| 1 | `directory-outage`, twice | 344db16 | No | Failed: read p99 in the catch-up 56, 88 | 3.4, 7.3 | 7, 73, with the next row |
| 1 | `host-retry-storm`, twice | 344db16 | No | Passed | 2.4, 2.3 | |
| 1 | `host-overload`, `host-pool-overload` | b66a00b | No | Both passed | 1.7, 1.9 | 1.3 |
| 2 | `host-retry-storm` | e71e2c6; 344db16 | No | Failed, with a write p99 of 214; passed | 16; 2.8 | 1.4; 9.6 |
| 2 | `directory-outage` | e71e2c6; 344db16 | No | Failed: read p99 in the catch-up 1,679 with 334 failed reads; 77 with none | 21; 2.9 | 19; 3 |
| 2 | `peak` | 344db16 | | Failed: 118,731 reads; freshness p99 2,417 | 159 | 88 |
| 3 | `host-retry-storm` | e71e2c6; c878a95 | Yes | Failed: normal after 20 s with 50 failed writes; **28 s with 350** | 31; 3.1 | 0.8; 11 |
| 3 | `directory-outage` | c878a95 | Yes | Not measured: 67 is within the threshold, but the lag in the catch-up was 35. No read failed. | 5.5 | 452 |
| 3 | `distant-bulk` | c878a95 | Yes | Passed: freshness p99 407 | 3.1 | 146 |
| 4 | `peak` | e71e2c6 | | Failed: 30,854 reads; freshness p99 1,505, read p99 3,809 | 115 | 550 |
| 4 | `peak` | 318e529 | | Failed: 1,781 reads; freshness p99 335, read p99 131 | 11 | 7.7 |
| 5 | `host-overload` | 3554ae2 | Yes | Passed: normal after 13 s, and no write failed | 2.6 | At most 9.4 |
| 5 | `host-pool-overload` | 3554ae2 | Yes | Passed; 50,911 writes failed, and the median write took 3.5 s | 4.1 | At most 9.4 |

The pair on VM 4 sampled `/proc` every second. At the median 77 and 76 threads were runnable on the 32 processors, of which 4.3 and 3.7 still counted as idle, and 1.5 as waiting for the disk.
The release had 42 seconds with a read p99 over 500 ms, several of them while the whole VM stalled. 318e529 had six, five of them at the start of the hot post, and recovered each time.
Its hosts took 8.3 cores against 6.9, and its views 11.3 against 12.1. So processors are short, but the idle share is unexplained, and the trace does not exclude a defect at the hot post.

### After the fix of the request-ID lookup

Six more VMs with 32 cores ran nothing else. VMs 1 to 4 had 85208ba with [that fix](../bugs/request-lookup-ignores-filters.md), and VMs 5 and 6 had f0df73a. No report had a wrong answer.
VMs 1 and 2 also ran [the retry storm](../bugs/writes-behind-a-pool.md#attempts-to-pass-the-retry-storm). Read p99 and lag are those of the catch-up or the purge, if there is one.

| VM | Workload | Result | Lag | Lost, s |
|---|---|---|---|---|
| 1; 2 | `directory-outage` | Failed: read p99 78; 53 | 36; 16 | 4.0; 4.7 |
| 3 | The same, traced, with 8 processors reserved for the generator | Failed: 142 | 50 | 90 |
| 4 | The same, and with the generator's `gcPercent` set to -1 | Failed: 220, and 11,775 reads failed in the first 13 s, with 35% of the time stolen | 5.4 | 828 |
| 4; 5 | The same, not traced | Passed: 22; 29 | 4.8; 3.2 | 11; 0.9 |
| 1; 5 | `purge-contiguous` | Failed: deletes p99 17,039; 901. Read p99 456 after 20; 129 after 8. No read failed. | 41; 22 | 114; 1.3 |
| 2; 5 | `purge-random` | Failed: deletes p50 35,717; 25,067. Freshness p99 15,237; 3,256. Failed reads 17,526; 105. | 161; 25 | 375; 20 |
| 2 | `peak` | Ended after 700 s, without a report | | 3,620 |
| 5 | `peak` | Failed: 369,780 reads and 2,535 writes; freshness p50 175, p99 6,922 | 321 | 121 |
| 5 | `host-overload` | Failed: never normal again, and 8,775 writes failed. Write p99 reached 440 before the pause. | 6.6 | 12 |
| 5 | `host-pool-overload` | Passed; 78,489 writes were refused | 4.3 | 0.4 |
| 5 | `view-overload` | Failed: read p99 376 and 252 against 250, freshness p99 2,017 against 2,000. It answered about 2,000 reads/s, and is sized for 3,000. | 5.4 | 7.4 |
| 6 | `host-overload` at 85208ba; at f0df73a | Both passed, without a failed write: disrupted for 19 s; 13 s | 3.0; 2.0 | 0.3; 0.2 |

In `directory-outage` the generator was late at the directory's return and in its own garbage collection. The view's slowest reads coincide with its collections, which mark for 220 to 490 ms.
In a trace of one, reads waited in `Admit`. Of four processors the collector had 1.0, a flush 0.6 and the streams' readers 0.4, all without turns, and the deferred commits' workers 0.3. No fix was attempted.

In `peak` and the purges, 60 to 104 threads were runnable at the median of each sixth under full load, and 5 to 19% of the processors' time was idle, spread over all of them. That share remains unexplained.
