# A purge that is slow to store exceeds its share of a view

**Found by** reading the code, after `purge-random` and `purge-contiguous` still failed on one machine with [the first fix](catch-up-delays-reads.md).
No trace shows that it is the cause of those failures: the nodes and the load generator of `purge-random` also used 26 of the 32 cores.

**Cause.** Storing a bulk commit is live work, and the background is charged a fixed 40 µs per record for it. If a record takes much longer, the purge
gets that much more than its share. In virtual time, at 1 ms per record, reads that needed 70% of the processor waited 4.6 s.

**Failed attempt.** Charging the time from delivery to storage, beyond the estimate, cut that wait to 0.56 s. But that time includes the wait for
reads, live commits and the disk. A view that was saturated with reads then failed `TestViewThatIsSaturatedWithReadsKeepsUpWithALateRelay`.
From 9 processors on, the background's share also exceeds one sink's time, so the charge would limit nothing.
The indexer would have to report the processor time of its applier, feed and compactions by class.

**Fix.** Two changes of the window of background work.

- If a read or a fill has just waited over 20 ms when a background batch is stored, the view takes no more until that ends, or for twice the time that the batch
  took, up to 1 s. Unlike a charge, a pause costs nothing while reads are on time, and it works with any number of processors.
- The throttled window stopped growing at 16 processors, at 2,048 records. That is 20,000 deletes/s at a round trip of 100 ms, so a large view on a shared machine
  lagged until [its relays trimmed the backlog](purge-outlasts-the-relays-retention.md). It now grows up to 32.

| A view with 2 processors, one run per cell | 65ec557 | With this fix and [the reads' shared index](slow-reads-index-all-commits.md) |
|---|---|---|
| `catch-up-small-view`: read p99 before; in the catch-up, ms | 18; 124 | 23; **62, against a threshold of 50** |
| `purge-small-view`: read p99 before; in the purge, ms | 15; 113 | 27; 50 |

**Cost.** Beside reads that stay late, as when one client saturates a view, bulk commits and a catch-up get as little as a third of their former rate.

**Open, after two more attempts.** In `TestKnownIssuePurgeThatFillsTheProcessorDelaysReads`, 91% of the reads wait over 20 ms, against a limit of 1%.
Dividing the window by 8 after each batch with late reads, down to one commit, and doubling it after each second without any, left 37%. Also counting a read as late
from 5 ms left 22%, and slowed the purge by a quarter. Both made `TestViewThatIsSaturatedWithReadsKeepsUpWithALateRelay` fail, and were dropped.

**Tests.** `TestPurgeThatIsSlowToStoreLeavesTheProcessorToReads` and `TestCatchUpThatIsSlowToStoreLeavesTheProcessorToReads`, which were expected failures with the
same limits; `TestThrottledBackgroundWindowGrowsWithTheProcessors`; `TestPurgeAndRepairFinishBesideReadsThatStayLate` for what must not change.
