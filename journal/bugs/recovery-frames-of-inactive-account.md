# A relay gave anyone the skipped commits of an inactive account

## Who found it

A model-run reading of the code.

## How it showed

`getRecoveryData` returned commits with records of a deactivated or taken-down account, which the relay had never published.

## Cause

Only the export required the account's service token.

## Fix

The frames require it too.

## Cost

A restored host needs the account's current signing key, and a clock that the relay accepts, to read them.

## Test

`TestSkippedCommitsOfAnInactiveAccountAreNotPublic` in `internal/relay`.
