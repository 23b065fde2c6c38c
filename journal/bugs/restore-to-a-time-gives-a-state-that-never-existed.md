# `restore --at` gave states that never existed

**Found by** independent, model-run tests of durability and of the operator's procedures, and a reading of the manual's limits.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Commits from before T were missing if the leader had restarted or changed before it uploaded them. | An entry's time was only in the memory of the leader that applied it. | The leader writes its time into the log. | `TestRestoreToATimeIncludesWhatAnEarlierProcessAcknowledged` |
| A deletion that had got 503 was applied. | Every restore released the prepared commands. | They are canceled if the log continues after T. The timeline records that, so a later restore repeats it. | `TestRestoreToATimeDropsAnUndecidedCommand` |
| A second restore without `--at`, before the first had started, mixed the accounts of T with all later commits. | Only the restore's own flag kept the host from replaying its relay. | The host compares the record's last point-in-time incarnation with the one that it has completed. | `TestLaterRecoveryDoesNotReplayWhatARestoreToATimeHasGivenUp` |
| A power loss brought back the given-up commits of an inactive account. | Its head is not signed again, and the next recovery forgot the restore. | The recovery's record keeps the time for good, and no earlier commit counts as the host's own. | The same |
| Passwords and app passwords that were replaced after T worked again. | Nothing read the later log. | The host reads it before it serves, and disables what it replaces. If it is incomplete, it disables all. | `TestRestoreToATimeRevivesNoReplacedCredential` |
| No `#account` event announced an undone takedown or activation, and `getRecovery` listed every account. | The same | The same pass announces and lists the accounts that have changed. | `TestRestoreToATimeAnnouncesAndListsOnlyWhatItUndoes` |
| After a repeated restore, a view answered a restored post's revision with `NotYet` for good. | A view only added to the lost revisions. | The commit before each range that the host reports is in its history, which ends the lost range up to there. | `TestViewMeetsARevisionThatARepeatedRestoreBringsBack` |
| A directory that waited for its relay after `--at`, and was restored again, served the state of T. | It looked only at the last restore. | After any restore to a time, every later restore waits for the relays. | `TestDirectoryKeepsWaitingForWhatARestoreToATimeHasGivenUp` |
| A third `--at` lacked blobs. | The second restore's timeline deleted objects by its own old marks, although the first one's referred to them. | No object is deleted within the retention after such a restore. | `TestBlobOfAGivenUpTimelineOutlivesAnEarlierMark` |
| Nothing named an account that had moved in after T, which views then deleted. | The state lacks it. | The log and `getRecovery` name it. | `TestRestoreToATimeAnnouncesAndListsOnlyWhatItUndoes` |
| `--at ""` stopped the host, and restored everything. | Empty counted as absent. | It is refused. | `TestEmptyRestoreTimeIsRefused` |

See [the decision](../decisions/restore-to-a-time.md).

**Cost.** One log entry of 16 bytes for each batch of proposals. The first start after `--at` reads the given-up log. An indexer's format rises to 8.
A directory that has once been restored to a time waits for its relays after every restore.

**What remains.** No event announces an account that was created after T, since the state lacks it. A restore that goes back too far, is started, and is then repeated can disable a password that was set between the two times.
