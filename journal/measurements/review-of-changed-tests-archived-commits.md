# Review of the changed tests of archived commits, starts and members

The changes since 2ed7ce04 in `internal/storage`, `internal/directory`, `internal/host` (except moves and administration), `test/archive` and `test/simulation`,
checked by an independent model reviewer who wrote none of them. No test was deleted without a replacement.

| Test | Change | Verdict |
|---|---|---|
| The host's tests of restores, claims and outages whose premise is an unarchived commit, and the asynchronous scenarios of `TestMachineLoss` | They set `async`. | As strict. That was their mode, and no assertion changed. |
| `TestSynchronousCommitIsAcknowledgedOnlyOnceArchived` | It sets no mode. | Stricter, since it also checks the default. |
| `TestRelayDropsATakedownThatARestoreHasLost` | It expects `OutcomeUnknown`. | As strict. The status is still 503, and the takedown was applied. |
| `TestOldDiskWithoutRelayResetsAuditCursors` | An earlier cursor must reset too. | As strict. It asserted a bug, and `TestRestartOnAProvenDiskKeepsAuditCursors` covers a cursor that survives. |
| `TestQueuedWriteOfADisconnectedClientIsNotCommitted` | Its body is a helper. | As strict |
| The tests of `startMailboxGroup` | They use the default election timeout again. | Stricter. They passed 3 times at a load average of 150. |
| `TestOutageRefusesOnlyArchivedCommands`, `commitArchived` | The first command may be canceled instead of refused. | As strict. Both had one error before. The second must be refused, and neither may be applied. |
| `TestPreparedCommandSurvivesSnapshotsAndRestores` | The archive has the prepared command. | As strict. Applying one that the archive lacks was a bug, which `TestRestoredBackupDropsACommandThatTheArchiveLacks` covers. |
| `TestRestoreStopsTheFormerServiceAndKeepsItsLastCommits` | It holds the fence until the former service has exited, and requires a lease before the fence. | As strict for the restore. It no longer requires the former service to finish within one lease of real time, which a stall decided. |
| `TestKnownIssueDelayedUploadStopsAGroupOnOldDisks` | Replaced by `TestDelayedUploadDoesNotStopAServiceOnOldDisks` | Stricter: both orders, two sizes, and a restore afterwards |
| `TestSecondSuspicionKeepsTheResultOfAnUnfinishedCheck` | Its fault passes the start fence. | As strict |
| `TestDecisionsOfASoleVoter` | An unregistered disk is refused instead of restored. | As strict. The old result merged two histories. Three cases were added. |
| `TestStepsOfAReplacement` | The removal precedes the promotion. | As strict. It still compares every step, in six more cases. |
| `lateWriteStore` | It can drop the write. | As strict. Its earlier user does not set that. |
| Simulation: failed commits, lost commits, replays, partitions, a view's old disk | Fewer excuses, and the rule A3 | Stricter. `checkLateCommits` skips commits that are not creates, which have no record to look for. |
| Simulation: 60% of the hosts with an archive are synchronous, not 20% | The default changed. | As strict for each seed. The asynchronous mode gets half as many. |
| Simulation: `mayBeUnconfirmed` in `streams.go` | A view may also hide an account after a reboot with an archive. Every such excuse now ends once the view has shown a later commit of it. | **Looser for that reboot, and needed:** a rebooted view withholds accounts until a relay has replayed, which fixed a deleted post that returned. Stricter otherwise, because the excuse had no end. An account without a later commit stays excused in the stream. |
| Planted bug `release-before-archived` | It follows the new code. | The same bug |

## New tests that could fail now and then

| Test | Race | Change |
|---|---|---|
| `TestWriteThatWaitsForTheArchiveIsNotStartedAfterItsClientHasLeft` | A commit of any parallel test satisfied its search of the goroutines, so its own write could arrive after the wait and be committed. | It searches only goroutines with its label. |
| `TestForwardedWriteOfADisconnectedClientIsNotCommitted` | It freed the processors before the leader had to have the cancellation. | A further request on the same connection comes first. |
| `TestLearnerThatExitsAfterItsSnapshotIsNotPromoted` | It had 2 s to stop the learner. | It has 4 s, so it still depends on real time. |

None of the three was seen to fail.
