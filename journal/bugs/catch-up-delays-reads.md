# A catch-up or a purge took the readers' processors

**Found by** runs of a view with 4 processors after a directory outage ([deferral.md](../decisions/deferral.md), "A small view became worse"), and of the purges.

**Causes.**

- Late commits were live work, which has twice the weight of reads, however many of them waited.
- The scheduler limits bulk commits only at their verification, and storing them is live work. Whenever it did not limit them for an instant, each
  worker took 256 KiB, which can be 2,000 deletes, whatever the others had taken. That queue also stopped the lane of small commits.

**Fix.** Each small deferred commit earns one turn in the live class, unless it belongs to a catch-up: it is over 2 s old, and its host's commits in
that stream were current 1 to 2 s ago, or have gained a second since. The rest is background work. Commits under verification count toward the
queue's limit. While the scheduler limits background work, the queue and the sink together hold a quarter of the sink's usual amount.

**Results.** The view had 2 processors of its own on a shared machine. One run per cell; in later runs the load generator was up to 175 ms late.

| | Before | After | Also two changes of the scheduler (dropped) |
|---|---|---|---|
| `catch-up-small-view`: read p50; p99 in the catch-up, ms | 19; 556 | 5.6; 102 | 4.1; 98 |
| The same: freshness p99, s | 7.7 | 8.8 | 13.1 |
| `purge-small-view`: read p50; p99, ms | 10; 138 | 7.0; 56 | 4.8; 53 |
| The same: deletes p99, s | 23 | 20 | 36 |

The dropped changes counted live turns toward the background's processors, and limited it for 100 ms after each late poll.
**The catch-up still misses its threshold of 50 ms.** A second pair of runs, with a late generator, had a p99 of 422 ms before and 291 after. A third run of the
fix, in which the disk later filled, had 2 s at about 900 ms. The slow seconds are those of a garbage collection, in which background turns had under 0.1 processors:
the collection and the streams' readers take no turns, and together with the reads they fill both processors.

**Rejected.** A rule by age alone: in virtual time, a view that was saturated with reads then fell behind a relay that was always 3 s late.

**Cost.** Beside reads that use every processor, a catch-up gets only the background's share.

**A second cause.** The first test of this bug has a sink that takes 1 ms per record, 25 times the estimate. It failed until [another cause](slow-purge-exceeds-its-share.md) was fixed, and is now
`TestCatchUpThatIsSlowToStoreLeavesTheProcessorToReads`. The fix had replaced it by a test with twice the estimate; a model-run review noticed that.

**Tests.** `TestBacklogLeavesTheProcessorToReads`, and `TestViewThatIsSaturatedWithReadsKeepsUpWithALateRelay` for what must not change.
