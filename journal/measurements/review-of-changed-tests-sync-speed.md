# Review of the changed tests of the sync engine, streams and the simulation's losses

The changes since f04093a9 in `internal/sync`, `internal/relay`, `internal/storage/eventlog`, `test/simulation` and `scripts/test-race`, checked by an independent model reviewer who wrote none of them.
No test was deleted, and no assertion of an existing Go test changed.

| Test | Change | Verdict |
|---|---|---|
| Simulation, hosts with `sync` | `isHeldUntil` | As strict. Every use of it is behind `isExposed`, which is false for such a host. |
| Simulation, `async`: a change of leader | An unpublished commit no longer counts as being at that relay. | **Looser, within the limit.** The manual of 2ed7ce04 allows the loss of the last second's commits "if no relay still has them", and an unpublished one is only in a leader's memory. |
| Simulation, `async`: a later revision | The same, once the relay has published any later revision of the account. | **Too loose, and narrowed;** see below. |
| `log-not-synced`, `sync-commit-not-archived` | The patches follow moved code. | As strict. They remove the same sync and the same wait. |
| `mockRelay` | An optional `stateAgeSeconds` | As strict. Without it the relay's state has unlimited age, as before. |
| `overloadSimulation` | Its node has a disk guard. | As strict. The spool's check of free space has moved there. |
| `scripts/test-race` | It skips `TestExpiringFramesGoFirstWithoutASpool` and `TestTrimmedFramesCostOnlyTheirAccountsAndDemoteNoRelay`. | As strict for existing tests, since both are new and `scripts/test` runs them. They passed once with the detector, in 126 and 115 s on an overloaded machine. |
| `scripts/test-race` | It skips `TestOldestBulkCommitDoesNotWaitForTheWholeBacklogOfOthers`. | As strict for existing tests. It is new, handles about 100 MB, and runs in `scripts/test`. It was not run with the detector. |

## The later revision

The condition excused more than the manual does:

- It applied at the end of a restore. A host that ignored its relay's held commits, and then signed a later revision, excused itself. The manual says that a restore recovers all that a relay has.
- It applied at the end of the run, by when most accounts have written again. So it also excused a host that had reached its relay for minutes without fetching the commit.

Now it never decides whether the loss is allowed. It only waives the entry in `getRecovery`, and only if the host signed the later revision before it had reached that relay for 25 s. The manual of 2ed7ce04 states that loss ("if an account
writes first"), and promises the entry for a commit that "is found later". The checker of 2ed7ce04 did demand the entry here. A relay still discards such a commit, so its loss shows as `NotYet`, but is not listed.

With the narrowed checker on 26e89b98, seeds 20333 and 21138 still pass. No planted bug is confined to the two cases above, so the gain was established by reading only.

| Planted bug | First seed that finds it |
|---|---|
| `log-not-synced` | 1 |
| `commits-archived-late`, `restore-ignores-relays` | 3 |
| `sync-commit-not-archived` | 95 |
| `boot-ignores-relays` | 281 |

The last two are beyond the 40 seeds that CI runs.

## New tests on a loaded machine

None failed at load averages of up to 400, so none was changed.

| Package | Runs of each new test | Dependence on time |
|---|---|---|
| `reposync`, `purgetree` | 10 or more | Virtual time |
| `stream` | 44 | Virtual time |
| `relay` | 30 | They wait for conditions. `TestCursorThatADeposedLeaderHasReusedIsOutdated` races a post against a leader's step-down, and also passed four times with the other order forced. |

## Lanes between processes

A mirror copied 4,012 frames through a proxy with a round trip of 200 ms and a window of 1.8 MB. In each case its frames equaled the relay's, in order. Each is one run, on that loaded machine.

| Case | Time |
|---|---|
| No fault | 10.8 s |
| A lane is cut, four times | 13.4 s |
| A lane stalls | 17.3 s |
| The relay is killed and restarted | 8.7 s |
| A mirror of 2ed7ce04, which opens no lane | 22.4 s |
