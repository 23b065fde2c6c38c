# The redesigned read and write paths at full size

## The question

Each change of the two paths was measured by itself, in scaled workloads on a shared machine. Their sum at full size was unknown.
These runs alternate with 68e91c97 on an otherwise idle AMD EPYC VM with 32 cores. The new code has its archive on. No run had a wrong answer.

## `peak-short.yaml`, at 4d920d04

That commit has the pinned reads, the feed index, the new admission, barrier pacing and provisional commits. It precedes the later tuning of each.

| | 68e91c97 | 4d920d04 |
|---|---|---|
| Result | Fails three times: the generator lagged by 26, 15 and 12 ms at p99 | Passes three times |
| Freshness p50, ms | 207, 71, 61 | 27, 28, 27 |
| Freshness p99, ms | 1,300, 346, 252 | 210, 99, 85 |
| Read p99, ms | failed, 138, 72 | 15, 15, 13 |
| Failed reads | 3.8%, 0, 0 | 0 |
| Host, µs per commit | 992, 1,000, 998 | 792, 791, 777 |
| Relay, µs per commit (the first run's was not kept) | 139, 140 | 156, 155, 154 |
| View, µs per commit, with its reads (likewise) | 359, 357 | 361, 357, 353 |
| Whole run, s | 272, 257, 257 | 274, 282, 276 |

The VM waited 35 s for its processors in the first run, and 3 to 7 s in the others.

The target of 60 ms at p99 is missed. We had expected the views' CPU time to fall with the new read path, and it did not move.
Shorter barrier intervals [cost a view more wake-ups](../decisions/barrier-pacing.md), and its reads arrive too sparsely to share one; we did not profile this run, so that is an inference.
The processors that were freed are the hosts'.

## `peak-short.yaml` again, at 2671ed81

On another such VM, on which the old code was slower too. The first pair lost over 1,000 s of processor time to the VM's host.

| | 68e91c97 | 2671ed81 |
|---|---|---|
| Result | Fails three times | Passes three times |
| Freshness p50, ms | 15,890, 131, 99 | 36, 33, 32 |
| Freshness p99, ms | failed, 753, 655 | 156, 134, 219 |
| Read p99, ms | failed, failed, 293 | 26, 21, 19 |
| Failed reads | 59%, 1.3%, 0 | 0 |
| Host; relay; view, µs per commit, last two runs | 994, 989; 137, 137; 360, 358 | 793, 782; 147, 145; 362, 361 |

The two new commits were not timed against each other, so these runs do not show whether the later one is slower.

## `active-readers.yaml`, at c10becb3

One view on five processors, beside 8,050 commits/s. The run at three times the read rate followed each run of the new code.

| | 68e91c97 | c10becb3 | c10becb3, `active-readers-3x.yaml` |
|---|---|---|---|
| Result | Fails three times | Passes three times | **Fails once**, passes twice |
| Answered reads/s | 2,249, 3,231, 2,515 | 4,239 | 12,670, 12,740, 12,740 |
| Failed reads | 36%, 15%, 32% | 0 | 0.42%, 0, 0 |
| Read p99, ms | failed | 9.1, 8.9, 8.4 | 448, 45, 44 |
| Freshness p50, ms | 530, 122, 3,666 | 12, 12, 11 | 85, 27, 23 |
| Freshness p99, ms | failed, 13,763, failed | 38, 37, 27 | 1,306, 161, 183 |
| The view's cores | 4.4, 4.4, 4.3 | 3.3, 3.3, 3.2 | 4.8, 4.6, 4.6 |
| Host, µs per commit | 609, 547, 563 | 583, 569, 542 | 566, 547, 537 |
| Relay, µs per commit | 147, 130, 130 | 156, 156, 152 | 157, 154, 154 |

The cores are calculated from the view's CPU time per commit. Between the two rates, 8,500 more reads a second take 1.3 cores, or about 150 µs each.
So about 2.6 cores do not depend on the read rate, and ingestion is the next thing to make cheaper. At three times the rate the view has under a tenth in reserve,
and 5% more CPU time per commit was the difference between passing and failing.

## Not run at full size

`peak.yaml`, the three purges, `dead-hosts.yaml`, `leader-faults.yaml` and `three-sites.yaml`.

## After the tuning

The same method, on an idle AMD EPYC machine, alternating with 68e91c97. No answer was wrong. The old version's generator was 13 to 41 ms late, so its latencies count as not measured.

| `peak-short.yaml` | 68e91c97 | Tuned |
|---|---|---|
| Runs that pass | 0 of 3 | 3 of 3 |
| Freshness p50, ms | 399, 70, 67 | 18, 18, 19 |
| Freshness p99, ms | 7,291, 571, 300 | 49, 79, 151 |
| Read p99, ms | 10% failed, 260, 95 | 11, 11, 11 |
| Write p99, ms | 247, 150, 108 | 16, 24, 50 |
| µs per commit: host; view, with its reads | 1,005-1,011; 357-366 | 758-763; 334-336 |
| µs per commit: relay | 140-143 | **166-169** |

The relay is a fifth more expensive than at 68e91c97, and it was 146 µs before the tuning. It now packs proofs for its views and runs on the Raft layer; I did not measure which of them costs that.
Freshness p99 follows the hosts' write p99 from run to run, at about three times its value.

| `active-readers.yaml` | 68e91c97 | Tuned | Tuned, at three times the reads (two runs) |
|---|---|---|---|
| Failed reads | 28, 40, 28% | 0 | 0 |
| Freshness p50, ms | 420, 1,132, 172 | 9, 11, 11 | 16, 14 |
| Freshness p99, ms | Failed | 19, 26, 45 | 88, 71 |
| Read p99, ms | Failed | 7, 8, 9 | 26, 22 |
| Relay, µs per commit | 131-148 | **170-177** | 172-173 |

One run of `leader-faults.yaml` missed one threshold: the slowest write took 1,413 ms when a host's leader was paused. It took 269 ms after a kill, and 1,741 ms with a blocked disk.
