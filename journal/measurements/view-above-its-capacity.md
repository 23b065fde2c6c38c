# A view above its capacity

All runs had 12 processors of a shared AMD EPYC VM, with data on tmpfs. **Its speed varied by a factor of two between runs, and within them,** so a run's capacity is not known exactly, and single
runs do not rank two versions. Frames had 3.2 to 3.8 KB, and responses 10 to 11 KB. No listed run that ended had a wrong answer. [The design](../decisions/reads-beside-an-indexer.md) has the steps.

## `active-readers-3x.yaml` on three processors

8,050 commits/s with `async` hosts, and up to 12,700 reads/s, which is two to three times the capacity. One run each.

| Version | Answers/s at the clients | Unfinished reads | Refusals/s | Freshness p99, s |
|---|---|---|---|---|
| f04093a9 | 530 to 2,050 | 50,000 | None for 80 s | 7.7 to 8.5, with hundreds of probes unfinished |
| With pacing | 5,180 | 700 to 2,000 | 5,200 | 1.0 |
| Final, while the machine was slower | 3,760 | 200 to 1,100 | 6,200 | **3.7** |

| Share of the view's processor time | Reading and assembling | Compressing and sending | Fills | Refusals' responses | Commits and feed | Compaction | Page faults |
|---|---|---|---|---|---|---|---|
| f04093a9, without its compactions | 35% | 14% | 14% | 0 | 22% | Not counted | 7% |
| With pacing | 24% | 10% | 14% | 3% | 30% | 8% | Under 1% |

Before, the reads waited for fills: 979 of 1,024 connections in one dump, for 170 to 270 ms each. The others waited in the client's pool.

## `active-readers-overload.yaml` on two processors

Answers a second, and in parentheses freshness p99 in ms, beside 5,550 commits/s with `sync` hosts. No run failed a read at 1,550 reads/s before, or at 1,700 from 3 s afterwards.

| Version, in order of time | 7,000 offered | 11,000 to 12,500 | 19,500 to 21,000 |
|---|---|---|---|
| With pacing and the heap's fix | 5,210 (906) | 7,290 (376) | 7,840 (180) |
| 2ed7ce04 | 5,300 (1,638) | 5,890 (860) | 6,370 (221) |
| With prompt resumption | 6,280 (99) | 10,930 (428) | 11,230 (165) |
| 2ed7ce04 | 5,340 (504) | 7,480 (287) | 5,220 (223) |
| Final | 4,670 (947) | 6,550 (448) | 5,460 (234) |

The first column has a cold cache. In the third row, the view's best seconds had 12,500 answers with 4% refused, so it kept 87% just above that capacity, and 90% at 1.7 times. In the last row,
three times the capacity left 83% of the answers of 1.7 times. Two runs of each were made instead of three.
With lower steps of the same workload, f04093a9 had a freshness p99 of 11 and 16 s, and the version with pacing 0.4 and 1.2 s. Its heap reached 4 GB before the heap's fix, and 2.1 GB after it.

## What stands in the way

- **95% at twice the capacity.** A refusal takes about 13 µs, of which 8 are the kernel's, beside about 110 for an answer. [That allows](../decisions/admission-without-a-queue.md#what-cannot-be-had) 87%.
- **Freshness when commits need most of the processors.** In the run with 3.7 s, reads were at their least guaranteed rate for 5 s, and the backlog stayed at 4,000 to 6,400. The live class held 1.1 to 1.2 processors,
  and input was 7 to 13 ms late, so the scheduler's credit of 1.33 probably limited it (inferred). [An exemption from that credit](#the-exemption-from-the-credit) has since removed this limit.

## The exemption from the credit

`active-readers-3x.yaml`, with 8,050 commits/s and 9,600 to 12,000 offered reads/s. "Before" is d54bcc33, and "after" adds [the exemption](../bugs/live-credit-limits-commits-while-reads-yield.md).
The rows are in order of time. Other programs shared the view's processors, so compare rows in which it used as much. No run had a wrong answer.

| Version | Processors | Used by the view | Answers/s | Freshness p99, s | Most deferred frames | Live goroutines that wait |
|---|---|---|---|---|---|---|
| Before | 3 | 2.18 | 2,890 | **3.8** | 13,700 | 7.7 |
| After | 3 | 2.29 | 4,510 | 1.1 | 4,100 | 4.6 |
| Before | 3 | 2.18 | 2,510 | **48 of 2,709 probes never visible** | 35,300 | 5.4 |
| After | 3 | 2.73 | 7,370 | 0.55 | 1,400 | 3.0 |
| Before | 3 | 2.73 | 6,780 | 0.78 | 5,600 | 4.8 |
| After | 3 | 2.96 | 10,760 | 0.44 | 49 | 1.4 |
| After | 2 | 1.93 | 3,920 | 1.1 | 6,300 | 4.5 |
| Before | 2 | 1.93 | 2,540 | **14.3** | About 25,000 | 5.0 |

The second and third pairs mostly show the machine's variation. The capacity of these runs was not measured, so they do not show which share of it was answered.
`purge-small-view.yaml`, `catch-up-small-view.yaml` and `view-overload.yaml` each passed their one run with the exemption. The last answered 3,240 reads/s of 6,000, with a freshness p99 of 0.9 s.

## The cost of a read

`BenchmarkEndpoints`, with 2ed7ce04 and the present version sharing one processor, which cancels the machine's variation. Three pairs, in µs of processor time.

| Endpoint | 2ed7ce04 | Now |
|---|---|---|
| Timeline | 27.3, 26.5, 28.0 | 28.1, 27.3, 29.2 |
| Author feed | 19.7, 14.0, 17.6 | 20.3, 13.8, 18.5 |
| Followers | 20.2, 17.3, 16.7 | 20.5, 17.4, 16.7 |
| Profile | 3.7, 4.0, 4.9 | 3.7, 4.1, 4.9 |
| Thread | 5.7, 4.7, 4.3 | 6.9, 4.4, 4.3 |

So the fixes since then cost a timeline 3 to 5%. A saturated query node with six partitions spends 42% in reading the cache and assembling, 20% in system calls, 13% in compression, 8% in fills
and 4.5% in allocation. The text of timeline items is a fifth of the allocated bytes, but reusing it would gain under 2%, and its strings outlive an assembly. That was not done.
