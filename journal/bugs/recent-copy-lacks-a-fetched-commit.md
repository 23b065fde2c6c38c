# A view on a recent copy of its disk showed an earlier revision

**Found by** an independent, model-run review of the cases that were said to have no fix.

**Symptom.** A view fetched a commit that no relay had, and failed together with the host before its next write to the archive. On a copy of its disk from just before, it served the earlier revision.

**Cause.** The copy had the archived position, so a relay's replay confirmed every host.

**Fix.** Before a fetched change is stored, the archive's record gets a mark with an ID and the host. Overlapping fetches share a mark, and the disk stores its ID after their last change. A disk without that ID waits for those hosts.
Answers that change nothing, and the confirmation of a sign-up, need no mark.

**Failed attempt.** The first marks had no ID, and lasted for one more second to save writes. `TestDiskAtTheRecordedPositionIsConfirmedOnlyByAReplay` failed: a complete disk could not show that it was complete, so a mere reboot
soon after any fetch hid the accounts of a dead host. Waiting in the sink was rejected on paper, because live commits would wait too.

**Cost.** The [first step of a host's repairs](slow-archive-slows-repairs.md), and each change of status, waits for one conditional write of the record, unless an open mark names its host. Those writes are at least 20 ms apart. Commits from streams do not wait.
An outage of the archive delays repairs once, by up to 2 s. A power loss between the mark and its changes leaves those hosts unconfirmed until they answer.

**What remains** [has no fix](../decisions/wrong-answers-without-a-fix.md#a-recent-copy-of-a-views-disk): a fetch during an outage of the archive, and a commit that a relay delivers only once.

**Test.** `TestRecentCopyOfADiskWaitsForTheHostOfAFetchedCommit`.
