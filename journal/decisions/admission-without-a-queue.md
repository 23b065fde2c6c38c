# Admitting reads without a queue

## Problem

Every read took a turn of the scheduler. One that had to wait also paid for a timer, a channel, fair-queue nodes and a handoff, under
one mutex, and granted turns idled while their goroutines waited to run. So a queue lowered the capacity that should drain it. Two processors
that answered 14,600 timelines/s answered 9,300 of 20,400, and 7,600 of 29,200.

## Design

A read that needs only a processor already has a queue: the kernel's ready list and the runtime's run queue. `readgate` samples its delay every 5 ms, with the
scheduler's pipe probe, and derives its length by Little's law. The sample is taken by whichever read finds it due, so an idle node has no timer.

| Question | Rule |
|---|---|
| When to refuse | The queue has been long (over 80 reads, or 50 ms) for four fifths of 2 s, and is not shrinking. |
| How many | A share that rises by 0.6/s while the queue is long, and falls four times as fast, and is halved, while it is short. The asymmetry keeps the processors busy. |
| Whom | Each tenant's recent processor time is in a two-row sketch. Its logarithm is the rank, and a histogram of ranks turns the share into a cutoff. Refused reads cost nothing, so this converges to max-min fairness. |
| Lost processor time | The gate knows the usual rate, so it knows how many reads it has not seen. While that deficit explains the queue, and is under 1 s of work, the 2 s count five times slower. |
| A client with expensive reads or many connections | Above 3% of the node, and only while reads are late, its reads wait in a fair queue. Each round trip of the probe resumes 2 ms of them. |

The last rule gives Go the priority that it lacks: the probe is read only when a processor has run out of goroutines, and then behind every socket that was ready. It leaves no processor
idle, and needs no handoff. The same `overload.Shedder` also serves that queue, and the scheduler's `Admit` for fills and for a host's reads.

## Rejected, and wrong guesses

- **Heavy tenants in the old turn queue** (reasoned). All anonymous reads behind one proxy are one tenant, so the feedback would return for exactly them.
- **One controller for both queues** (reasoned). A greedy client's backlog would raise the share that is applied to everyone at the next hiccup.
- **Halving all usages at one time.** In the model, 100 equal tenants crossed a rank together, the queue emptied and filled in bursts, and a pool's backlog of 2 s never drained. Each slot now has its own phase.
- **The rate of one sample in Little's law.** It put a queue of 128 below the threshold in over a fifth of the samples. The rate is now smoothed.
- **Learning the usual rate from a pause.** One sample of 600 ms lowered it by 5%, the deficit seemed paid too early, and 175 reads were refused at 88% load.
- **Comparing delays to see a shrinking queue.** The waits of departing reads keep rising for as long as a burst lasts, so lengths are compared.
- **Holding refusals whenever the share is high.** That empties a small pool of connections. They are held only above 100 ms of delay, where clients evidently retry at once.

## Measurements

`BenchmarkLoad`: gzipped timelines over 1,024 connections, one reserved processor of a busy machine, 2,000 commits/s. Loads are multiples of the capacity with 16 connections, which
is about a fifth above that with 1,024. The versions alternated, and the last run was lost to a time limit. The later one also has the new cache and encoder, which the capacities include.

| Version | Capacity/s | Goodput at 1.4 times | Its median, ms | Goodput at 2 times | Its median, ms |
|---|---|---|---|---|---|
| Turns | 10,800; 7,700; 13,100 | 57%; 85%; 33% | 567; 41; 1,805 | 55%; 71%; 30% | 2,559; 1,282; 4,028 |
| Gate | 11,500; 12,900 | 76%; 80% | 14; 8 | 62%; 58% | 10; 12 |

The machine's speed varied by half between runs. At twice the capacity the turns also fell behind: up to half of the reads stayed in the client's pool. In one run they also refused 12% at 0.6 times the capacity.
**The target of 85% at twice the capacity is missed.** A refusal takes about 16 µs beside an answer of 95.

The gate by itself, before refusals were made cheap, on two processors and in one run: 10,200 and 8,800 answers/s, where the turns gave 9,300 and 7,600.

A whole view, with `scripts/pinned-node`, one run each:

| Workload | Turns | Gate |
|---|---|---|
| `view-overload` | Fails five thresholds. 2,028 reads/s and a freshness p99 of 21 s in the overload, and 39% refused afterwards. Its processor was not fully reserved. | Passes, with 2,677/s and 1.3 s; with the new cache and encoder 3,022/s and 1.1 s |
| `catch-up-small-view` | Not run | Passes. No read fails, and p99 goes from 15 to 31 ms. |
| `purge-small-view` | Not run | Passes. No read fails, p99 goes from 8 to 27 ms, and freshness p99 is 88 ms. |

## What cannot be had

With an answer costing A and a refusal R, a node that responds to twice its capacity keeps (A-2R)/(A-R) of its goodput. The kernel's part of R alone is about 10 µs here. So 85% needs A above 7.7 R,
and 95% above 21 R. Cheaper reads make the ratio worse while they raise the goodput. The only way around it is not to respond, and then the backlog grows in the client's pool, and every answer is seconds late.

A full pool and closed-loop clients send the same requests. Above 80 connections both now get refusals, and below that neither. A pool also hides the size of a burst, so one that takes over 2 s to drain is refused.
