# Views and mirrors could not catch up with a saturated relay

**Found by** an independent, model-run test of [the scheduling of replays](replays-bypass-the-scheduler.md), which had caused it.

**Symptom.** A relay had about 4% of one processor and more commits than it could verify. A view, a mirror and six other subscribers then replayed 6,250 commits. Each row is one run on a loaded machine.

| Replays run as | Six subscribers | Mirror is ready | Repositories that the view fetched from their host |
|---|---|---|---|
| No scheduled work, at b3ba5c42 | 5 to 6 s | 7 s | None |
| `Bulk` | Unfinished after 41 s | Not after 45 s | 31 by commits, 10 by exports |
| `Delivery` | 9 to 12 s | 16 s | None |

In a later run with only eight plain subscribers, `Bulk` took 23 s and `Delivery` 6 to 10 s.

**Cause.** `Bulk` has a seventeenth of the weight of a node that is saturated with commits, and all replays shared that. A view gets no new commit until its replay has ended.

**Fix.** A relay and a mirror run replays in the class `Delivery`, which has a third. They are a tenant of their own, so they leave half of that to subscribers that are only behind.

**Cost.** Replays can take a third of a saturated relay, as `getFrames` already could. A host keeps `Bulk`: with `Delivery`, 900 replays on one processor raised its median write from 26 ms to 80 ms.

**Test.** `TestReplayDoesNotWaitForBackgroundWork`.
