# A move retired its source for a partition that had been emptied

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A new partition restarted with an empty disk during `mumble partition move`. The command never ended. After a second run had started the copy again, the first retired the source in favor of the erased disk's ID, and no partition served.
The command also never ended if the new partition restarted on a disk from before the copy, or if another run completed the move.

**Cause.** The command read each partition's ID once, and later compared neither the ID nor the phase.

**Fix.** Every step compares the IDs of the source and its successors, and fails at once with the cause. A successor that is a standby again gets a new copy. Each attempt to retire the source first asks every successor for a complete copy.
The command also prints those final counts; for a small view it had printed only "0 records copied".

A successor that loses its disks after the retirement is rebuilt like any partition. Copying it from the retired source was tried and dropped: a retired partition serves neither fills nor a new feed, and its state can be behind what the successor had served.

**Cost.** One more request to each successor.

**Test.** `TestHandoverEndsWhenASuccessorIsEmptied`, `TestHandoverRestartsTheCopyOfASuccessorOnAnOlderDisk`, `TestHandoverEndsOnceAnotherRunHasCompletedIt`, `TestHandoverReportsTheFinalRecordCount`.
