# A deleted account's handle resolved in a view

Found by a model-run review of the code.

## Symptom

`resolveHandle` returned the DID of a deleted account.

## Cause

A deletion leaves the verified handle in the store.

## Fix

`resolveHandle` checks the status.

## Cost

None.

## Tests

`TestHandleOfADeletedAccountDoesNotResolve`.
