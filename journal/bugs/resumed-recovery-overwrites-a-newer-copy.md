# A recovery that continued an unfinished move overwrote a newer copy

## Found by

An independent, model-run test of the clients.

## How it showed

A move failed on one device, and another copied a later revision or completed the move. `--from-backup` on the first replaced that repository and exited with 0.
If the first had reached `switch`, it reported success and left the account inactive.

## Cause

Only the step `create` compared the backup with the new host's copy. The activation took any later revision there for a write after an activation.

## Fix

[The check before each upload](repeated-upload-overwrites-a-moved-account.md) saves the later copy and fails with `ErrNewerCopy`. A head that another host's key
signed is an import, not a write. Requiring the new host's key instead failed `TestResumedMoveLeavesAnAccountThatItsOwnerHasEmptied`: a head of an unknown key is safer left alone.

## Cost

None beyond that check.

## Tests

`TestResumedRecoveryKeepsTheAccountThatAnotherDeviceHasMoved`, `TestResumedRecoveryKeepsTheLaterImportOfAnotherDevice` and `TestLaterImportOfAnotherDeviceIsNotTakenForAnActivation`.
