# `--abort` reported a success that was none

## Found by

An independent, model-run test of the clients.

## How it showed

After an abort, a delayed request published the move that the reference PDS had signed. An abort after a recovery had changed the
directory said that the account stayed. `--rotation-key-file` was ignored.

## Cause

The abort assumed that `activateAccount` cancels the host's own move, which only a Mumble host does. The first step was assumed to
change nothing. The flag was read after the abort had returned.

## Fix

A standard host is asked to sign an operation that changes nothing, which is then published. The abort ends by reading the
directory again, and fails unless the move can no longer take effect. It prints the host that the directory names.

## Cost

Canceling a move that a standard host signed needs a second emailed code.

## Tests

`TestAbortCancelsAMoveThatAStandardHostSigned`, `TestAbortFailsAfterARecoveryHasChangedTheDirectory`,
`TestAbortUsesTheRotationKeyFile`.
