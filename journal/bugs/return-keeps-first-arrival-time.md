# An account that moved back was selected by its first sign-up

Found by an independent, model-run test of the operator's tools.

## Symptom

`--created-before` selected an account whose move back was in progress.

## Cause

A return kept the stored sign-up.

## Fix

A return stores its own time and address, and keeps the invite code. The first fix covered only `createAccount`, and the script still failed: `account migrate` signs in to the old copy, and begins with the import.

## Tests

`TestReturnStoresANewArrivalTime`.
