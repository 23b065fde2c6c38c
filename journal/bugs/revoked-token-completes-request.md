# A revoked token completed a request that it had opened

Found by an independent, model-run test of moderation.

## Symptom

A request whose body followed `token revoke` set a user's password.

## Cause

The token was checked only before the body was read.

## Fix

Every command of an operator's request requires the token's row, so the check is atomic with the change. A second check after the body would have left the wait for the account's lock and for the archive open.

## Tests

`TestTokenThatIsRevokedDuringARequestChangesNothing` covers twelve methods.
