# Deleting an account freed nothing on a full disk

**Found by** an independent, model-run test of the limits.

**Symptom.** The command succeeded, and the host refused writes for good.

**Cause.** The erasure needs a flush and compactions, for which there was no room, while 197 MiB of Raft log and spare files stayed.

**Fix.** The reserve grows with the memtables. On a full disk a member flushes, and removes its Raft log and spare files, whose space joins the reserve. That passed the test, but a host that had restarted since its last write still freed nothing: the floor of compactions was the whole reserve. So the reserve also has up to 80 MiB for compactions, and a host gives up its oldest events as a last resort. See [the decision](../decisions/full-disks.md).

**Cost.** A busy node allocates up to half of its floor more. A full disk is flushed more often, and a relay that is far behind such a host must repair.

**Tests.** `TestErasureFreesADiskThatAnotherProcessHasFilled`, `TestErasureOfFlushedValuesHasReservedRoom`, `TestOldestEventsMakeRoomForDeletions`, `TestReserveCoversAFlush`, `TestSpaceThatTheNodeFreesIsKeptFromAnotherProcess`.
