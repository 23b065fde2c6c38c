# A survivor's uncommitted entries reuse sequence numbers (open for the directory, and for copies of all disks)

## Found by

An independent, model-run test of the fixes of replication.

## Symptom

A leader appended a write while both followers were down, and failed. They acknowledged another write, and then lost their disks.
When the former leader restored them, its write was published under the other's sequence number. If both were of one account, the
relay's commit no longer extended the host's head, and was not recovered.

An independent, model-run check of recorded requests found the same with no disk lost: all three members started on copies from a crash,
and the former leader's copy had an entry that its successor had discarded. That repeated in 2 of 2 runs.

## Cause

A new leader commits its whole log before its role can advance the numbers or read the relays.

## Fix

None. Dropping the entries after the survivor's commit index would lose acknowledged writes, because that index lags. Renumbering
them is not deterministic, because after an ordinary reboot each member knows another commit index. Both were reasoned only.

## A failed attempt

A leader recorded the last entry that it had applied. Empty members that found only one voter with a log had it discard the entries
after that one. This fixed the first reproduction. An independent, model-run test of the fixes of replication then found two faults on real processes:

- The others can commit such an entry, and acknowledge it to a client's retry. If no relay had it yet, the survivor deleted the last copy of an acknowledged write.
- A paused leader that resumed beside the empty members appended further entries first, and kept its tail (10 of 10 runs on a slow disk).

The change was reverted, because it destroyed data, while a relay or an export can still have the write that the old bug displaces. The survivor's disk is the
same whether the others committed its tail or replaced it. A fix must therefore compare the tail with the relays' copies before Raft commits it. That was not tried.

## Relays and indexers

They can read everything again, so only their readers need protection. A member that starts empty, and suspects a rollback, says so in the group's record of rollbacks. Each other member adds the last event that it had applied when it learned of that.
The tail's events lie between that number and the new leader's first. A relay answers a cursor among them with `OutdatedCursor`, and an indexer resets a feed that resumes there. Both store that as an ordinary row, so members of any release apply it alike.

A subscriber that has read the tail itself, and reconnects there, gets a needless notice. The same rule for every suspected rollback would also cover copies of all disks. It was rejected on paper: after an ordinary power loss, every live cursor is in that range.

## Hosts

After a lost majority, a host keeps the tail, [repeats the writes that it has displaced](../decisions/writes-that-a-deposed-leader-displaces.md), and announces the tail's accounts under new numbers.

## Tests

`TestWritesThatADeposedLeaderDisplacesAreRecovered`, `TestCommitUnderAReusedSeqIsAnnouncedAgain`.

`TestCursorThatADeposedLeaderHasReusedIsOutdated`, `TestFeedPositionThatADeposedLeaderHasReusedIsReset`.
`TestKnownIssueLostMajorityReusesASequenceNumber`. `TestSurvivorKeepsAnEntryThatTheLostMajorityMayHaveCommitted` fails with the reverted change.
