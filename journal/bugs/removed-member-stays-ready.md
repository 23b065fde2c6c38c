# A removed member stays ready

## Found by

An independent, model-run test of operations.

## Symptom

A running member that had been removed from a quiet group reported ready without limit, and kept its subscribers on a stream
without events.

## Cause

The leader still answered its read requests and announced quiescence to it. A quiescent member takes any message of its leader as
proof that it is current.

## Fix

Announcements carry the membership, so a member that was cut off during its removal learns of it when it reconnects. A removed
member is not ready, and gives no vote as a local witness of a directory. A leader drops the read requests of other nodes, and a member with an
overdue read barrier is never quiescent.

## Cost

None.

## Tests

`TestRemovedMemberIsNotReady`, `TestMemberThatWasCutOffDuringItsRemovalLearnsOfIt`
