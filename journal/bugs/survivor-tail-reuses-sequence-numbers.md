# A survivor's uncommitted entries reuse sequence numbers (open)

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

## Tests

`TestKnownIssueLostMajorityReusesASequenceNumber`. `TestSurvivorKeepsAnEntryThatTheLostMajorityMayHaveCommitted` fails with the reverted change.
