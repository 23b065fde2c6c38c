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

A member that is not in its own membership is not ready. A leader drops the read requests of other nodes, and a member with an
overdue read barrier is never quiescent.

## Cost

None.

## Tests

`TestRemovedMemberIsNotReady`
