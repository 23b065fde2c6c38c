# Catching up beside reads

## Problem

In `purge-and-catch-up-half.yaml` a view caught up at 2.5 times the arrival rate, and had to reach 3. [The measurements](../measurements/catch-up.md) have every run.

## Changes

| Change | Its own gain |
|---|---|
| Queuing a deferred commit: the repository's state hangs on its entry with both relays' queues inline, only a queue's first frame reschedules it, the memory budget is released in steps of 32 KiB, and a passed barrier is not asked again | The engine's bookkeeping in `BenchmarkCatchUp` went from 17 to 12 µs per commit. Admitting both copies went from 9 to 4 µs. |
| One worker for every four processors takes live turns while no read has waited over 20 ms | From 3.2 and 4.6 times the arrival rate to 5.0 and 4.9 |
| The same for bulk commits | The purge's p99 at 25,000 deletes/s went from 1,075 to 183 ms, with a read p99 of 27 and 24 ms. At 50,000 it went from 5.7 and 12.9 s to 4.5 and 8.6, and **read p99 from 23 and 109 ms to 37 and 85**. |
| At most 4,096 commits wait for the directory as live inputs | 22,000 used to reach the sink at once, and one run in five refused reads then. The others are now verified after the outage instead of during it. |

The scheduler limits background work as soon as any input has waited 1 ms, unless a fifth of the machine is idle. The workers waited for it two thirds of the time, while reads were far from their target.
A promoted worker keeps the limit of work in progress and the pause for late reads, and is demoted for 100 ms by one delayed read. So beside saturating reads nothing changes.

The figures above are with a bound of 20 ms. One full run then had a read p99 of 384 ms in the catch-up, because half of the outage's commits had earned live credit: a relay delivers its accounts in turn, so their
ages do not fall steadily. A late commit from before the directory's return now earns none, and the bound is 10 ms. The next two runs had 54 and 38 ms.
The first of those two rules [was removed again](../bugs/slow-sink-passes-for-an-outage.md), so the figures of a catch-up are from before that.

## Not built, and wrong guesses

- **One queue for both relays' copies.** The second copy now costs about 2 µs. It has to be kept for the case that the first is forged or trimmed, and finding the first would cost the same cache misses.
- **Applying an account's commits as one step.** The indexer already writes an account once for each run. What remains per commit is its proof and its signature, which must stay.
- **Fewer, larger batches.** I fitted 2 ms to each batch. Seconds with 112 and with 294 batches then showed the same processor time.
- **Capping the saved live credit while reads are late** (built, dropped). The admission of reads takes that credit as its measure of the backlog.
- I expected the engine and the audit to cost the 54 µs of an earlier profile. They were 25 on this machine, of about 100.

**Tests.** `TestBacklogExceedsItsShareWhileNoReadIsLate`, `TestCommitsThatWaitedForTheDirectoryLeaveTheProcessorToReads`, and `TestBacklogLeavesTheProcessorToReads` for what must not change.
