# The mark of a clean shutdown proved an old copy current

**Found by** an independent, model-run test of durability.

**Symptom.** A node was stopped, copied, and restarted during an outage of the archive. After a rollback to the copy, a single host asked no relay and reused
sequence numbers. A member of three voted with a lagging one, and the group lost acknowledged commits.

**Cause.** A restart that its witness proves did not wait until the record's mark was removed. Also, a proof that a peer's generation had refuted came back at the next attempt of the same start.

**Fix.** A member removes the mark from the record before it votes, or else stores a new generation on enough peers. The mark never excludes a rollback of all disks, so such a start
is checked like one after a power loss. The disk gets its mark only after the record, and a refuted mark is erased from the disk. See [One history](../decisions/one-history.md).

**Cost.** After a clean shutdown, a member of three waits if both the archive and another member are down. A planned reboot of a single node skips a range of sequence numbers.

**Tests.** `TestCopiesOfAStoppedServiceReuseNoSequenceNumber`, `TestCopyOfAStoppedMemberDoesNotVoteWithoutTheOthers`.
