# The Raft log for others and the media cache could fill a disk

**Found by** an independent, model-run test of the limits, by reading.

**Symptom.** A leader kept 1 GiB for an absent member and 8 GiB for an unavailable archive, and a view 2 GiB of media, whatever the size of the disk. On a smaller one that stopped writes for good.

**Cause.** Their limits were constants.

**Fix.** Both shrink when less than 1.25 times the floor is available. See [the decision](../decisions/full-disks.md).

**Cost.** On a small disk, a member or the archive needs a snapshot sooner.

**Tests.** `TestLogForAnAbsentMemberDoesNotFillTheDisk`, `TestCacheShrinksBeforeItFillsTheDisk`.
