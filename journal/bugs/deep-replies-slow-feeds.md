# Each deep reply of a feed searched its whole thread

**Found by** an independent, model-run test of [the exact search for a root](chain-of-false-roots.md), which had caused it.

**Symptom.** Two accounts had a chain of 900 replies, among 9,000 others. Their feeds and unread counts took up to 50 times as long.

| One run each, on a loaded machine | Before the exact search | With it | Fixed |
|---|---|---|---|
| Author feed of 100, cold | 7 ms | 347 ms | 114 ms |
| The same, processor time when warm | 0.4 ms | 2.2 ms | 0.6 ms |
| Unread count, cold | 18 ms | 442 ms | 162 ms |
| The same, processor time when warm | 0.6 ms | 2.2 ms | 1.0 ms |
| 100 notifications, cold | 4 ms | 154 ms | 147 ms |
| The thread, cold | 132 ms | 136 ms | 133 ms |

**Cause.** Every item followed the same parents again. Before each fill, every item also scanned up to 1,000 replies of the thread, from a position of its own.

**Fix.** An assembly remembers the result for every eighth ancestor, and scans each thread once. A chain of fewer than eight replies allocates nothing.

**What remains** is the price of the exact answer: a cold read loads each ancestor once, as the thread does. So it also fails while the partition of an uncached ancestor is down, where it needed only those of the parent, the grandparent and the root.

**Tests.** `TestFeedOfDeepRepliesScansTheirThreadOnce`, and `TestDeepRepliesInOneFeedHaveTheGatesOfTheirOwnChains` for the shared results.
