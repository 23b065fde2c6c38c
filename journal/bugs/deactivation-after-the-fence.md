# A move undid a deactivation during its last copy

## Found by

An independent, model-run test of the clients.

## How it showed

The old host acknowledged `deactivateAccount` after the fence, and the account was public on the new host.

## Cause

The command last read the status at the fence. A fenced host must accept a deactivation, because standard tools send one during a move.

## Fix

It reads the status again before it publishes the move, and once more before the activation, if the old host answers.

## Cost

Two more requests. An old host that stops answering after the publication delays the activation by 10 s.

## Tests

`TestDeactivationAfterTheFenceFollowsTheAccount`.

## Limit

If the old host acknowledges a deactivation after the last read and then stops answering, the client sees the same responses as without one.
Leaving the account inactive in both cases would let a failed host stop a published move.

## The fence now covers the status

No later read can close that interval, so the old host no longer acknowledges such a deactivation. The command asks for that with `freezeStatus`, which standard tools
do not send. The later reads stay, for hosts of the previous release. A frozen former copy could not have been deactivated for a return, so it now accepts `importRepo` as it is.
Tests: `TestOldHostRefusesADeactivationThatTheMoveCouldMiss`, `TestAbortAllowsADeactivationAgain`.
