# Revoking a mistyped invite code reported success

Found by an independent, model-run test of moderation.

## Symptom

`revoke-invite` with a typing error or capital letters left the code usable.

## Cause

The host deleted a row that did not exist.

## Fix

The letter case is ignored, and an unknown code is an error.

## Tests

`TestDisablingAnInviteIgnoresCaseAndRefusesAnUnknownCode`.
