# `migrate --abort` discarded a published move of the first release

## Who found it

An independent, model-run test of upgrades.

## How it showed

bbd5010 was interrupted after it had published a move. After the upgrade, `--abort` succeeded and left the account deactivated on
the new host. If the saved step was still `switch`, a resumed move was refused too, with the advice to abort.

## Cause

Three checks told the client's own move from another device's by `State.Move`, which that release did not store.

## Fix

They share `State.HasPublished`. A state of an earlier release without a move counts as published from step `activate` on. At step
`switch` it does while the account is deactivated on the new host; an active one was moved by another device. So was one
for which `getHeads` reports `hasArrived`. The first fix missed that case, which a model-run reading found. A standard host, or one of an
earlier release, sends no `hasArrived`. There a commit that the new key has signed since the import shows the arrival.

## Cost

Up to five requests at step `switch`, so that abort needs the new host and its session there.

## Open

A standard host signs nothing at an activation. If another device completed the move without a commit and the owner then deactivated the account,
that host has the status and head that it has after this device's own interrupted move. Refusing both would strand the second. So such a state
still counts as published, and completing it can activate the account.

## Test

`TestPublishedMoveOfFormat2CanOnlyBeCompleted`, `TestUnsignedStateOfAnEarlierReleaseLeavesAMovedAccountDeactivated`,
`TestUnsignedStateOfAnEarlierReleaseLeavesAMovedAccountDeactivated` in `internal/cli/migration`.

**Superseded.** These guesses are deleted. A state of the first release that stopped in `switch` now counts as unpublished, whatever the new host reports:
it can be aborted, and never activates the account. If it had in fact published the move, its owner signs in at the new host and activates the account there.
