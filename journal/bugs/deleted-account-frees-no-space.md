# Deleting an account freed nothing on a full disk

**Found by** an independent, model-run test of the limits.

**Symptom.** The command succeeded, and the host refused writes for good.

**Cause.** The erasure needs a flush and compactions, for which there was no room, while 197 MiB of Raft log and spare files stayed.

**Fix.** The reserve grows with the memtables. On a full disk a member flushes, and removes its Raft log and spare files, whose space joins the reserve. See [the decision](../decisions/full-disks.md).

**Cost.** A busy node allocates up to half of its floor more. A full disk is flushed more often.

**Tests.** `TestErasureFreesADiskThatAnotherProcessHasFilled`, `TestReserveCoversAFlush`, `TestSpaceThatTheNodeFreesIsKeptFromAnotherProcess`.
