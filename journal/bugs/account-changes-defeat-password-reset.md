# A hijacker's changes defeated the operator's password reset

Found by an independent, model-run test of moderation.

## Symptom

While the account's address kept changing, 9 of 60 resets failed with 401.

## Cause

The operator's request was treated as the owner's confirmation, which ends when the credentials change.

## Fix

An operator's request depends on its token only. That also holds for changes of the address and the handle.

## Tests

`TestOperatorResetsAPasswordWhileTheCredentialsChange`.
