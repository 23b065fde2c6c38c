# A second suspicion discarded the result of a check

`TestOldDisksAtTheArchivesEndReuseNoSequenceNumber` failed once in a loop with the race detector: the state said that a relay was ahead, but the role was never told of a
restore, and the lost event was outside the skipped range.

**Cause.** After a reboot of a group, each member suspects a rollback of its own. If the last suspicion arrives after the leader has committed its check, the leadership
ends and the check runs again. That one started from the sequence numbers that the first had already skipped, so no relay seemed to be ahead, and it replaced the first result.
A host would then not have fetched its lost commits. A second power loss during the check had the same effect.

**Fix.** A check that follows another with no event in between extends its skipped range, and keeps its verdict until the role has recovered. Numbering the suspicions
of one reboot alike would not cover the power loss. `TestSecondSuspicionKeepsTheResultOfAnUnfinishedCheck` forces that case, and fails without the change.
