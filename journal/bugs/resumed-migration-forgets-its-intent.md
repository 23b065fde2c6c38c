# A resumed migration forgot its source and options

## Found by

An independent, model-run test of the clients.

## How it showed

`account migrate`, run again without arguments as the errors advise, replaced an account that had moved on with a stale copy,
imported from a host that a recovery had revoked, or removed a key that `--keep-rotation-key` had named.

## Cause

The saved state had only the step and the destination. The directory was compared with the source in the first step alone.

## Fix

The options are saved with the state, and the state has the host that the migration began from. Each step first reads the
directory: a third host gives `ErrSuperseded`, and nothing is copied from a host that the directory does not name. The second rule
needs no saved field, so it also protects a migration that format 3 began.

## Attempts and wrong guesses

An independent, model-run test of this fix found a device that could neither continue nor abort after another had moved the
account to the same host. An abort is now refused only if this migration has chosen a move or revoked the old host
(`TestMoveThatAnotherDeviceHasCompletedCanBeDiscarded`).

## Cost

`accounts.json` has the new fields `migrationOptions` and `sourceHost`, which an earlier release ignores. A superseded migration
must be discarded with `--abort`.

## Tests

`TestResumedMigrationDoesNotOverwriteALaterHost`, `TestResumedRecoveryKeepsItsBackup`,
`TestResumedMigrationOfFormat3CopiesNothingFromARevokedHost`, `TestResumedMigrationKeepsTheKeptRotationKey`.
