# The archive's latency limited a view's repairs

**Found by** an independent, model-run test of [the marks before a fetch](recent-copy-lacks-a-fetched-commit.md), which had caused it.

**Symptom.** With 100 ms for each request to the archive, a serving view needed five times as long for a standard host with 200 accounts. SeaweedFS on the same machine showed no difference.

| One run each, on a loaded machine | Backfill | Repair of all accounts | Writes of the record |
|---|---|---|---|
| Before the marks | 2.8 s | 5.1 s | 7 |
| With them | 15.1 s | 12.7 s | 127 |
| Fixed | 2.9 s | 5.3 s | 8 |
| Fixed, 800 ms for each request | 4.1 s | 6.4 s | 6 |
| Fixed, an archive that hangs | 4.6 s | 4.9 s | 0 |
| Fixed, an archive that answers 503 | 3.2 s | 5.0 s | 0 |

**Cause.** A mark was open only during the delivery of an answer. All requests of a host waited for one write, ended together and closed it, so the next round waited again.

**Fix.** A host's last fetch stays open while it has a request in progress or a step that is due, for at most 1 s after each answer. The last answer of a repair still closes the mark together with its changes.
After a write that took longer than a fetch waits, which is 2 s, no fetch waits until a write is faster.

**Cost.** A power loss during a host's repairs leaves it unconfirmed until it answers, now also between two steps. An isolated change of status still waits for one write: 0.26 s instead of 0.05 s at that latency, and 2 s at most.

**Test.** `TestStepsOfARepairShareOneOpenFetch`.
