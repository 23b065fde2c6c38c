# Repairs, splits and snapshots wrote through the reserve

**Found by** an independent, model-run test of the limits, and an independent, model-run test of the operator's tools.

**Symptom.** A view that fetched a repository larger than its free space exited, and so did the new partition of a split. By reading, jobs, index builds, snapshot downloads and label stores had the same flaw.

**Cause.** Only the engine's batches were checked against the disk.

**Fix.** Each of these writers waits at a floor. A member that had no room for a snapshot tries again with 16 MiB more, or after five minutes. The status of a split names the full disk. Query nodes have a guard too. See [the decision](../decisions/full-disks.md).

**Cost.** One check for each part or step. A query node allocates a reserve.

**Tests.** `TestPartOfALargeRepositoryIsNotStagedOnAFullDisk`, `TestSplitWaitsAtTheFloorOfItsSuccessor`, `TestSnapshotThatExceedsTheDiskWaitsForSpace`, `TestFullDiskKeepsTheCursorAndMakesTheNodeUnready`.
