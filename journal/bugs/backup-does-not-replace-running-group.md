# A backup in a new group did not replace a group that still ran

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A backup was restored for one member of a group with new URLs, and started with the archive while a former member answered.
It exited with "unrelated histories", and advised emptying a disk. A standalone process with the same backup replaced the group.

**Cause.** The start polled the voters that the archive's record names. A backup belongs to no group, so their answers were a conflict.

**Fix.** A backup's start does not poll those voters unless it is one of them. A backup that is put into a running group, by its own URL or by `--member`,
is still refused.

**Cost.** None.

**Test.** `TestBackupInANewGroupReplacesTheRunningGroup`.
