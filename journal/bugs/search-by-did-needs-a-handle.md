# An account without a valid handle was not found by its DID

Found by an independent, model-run test of a view's queries.

## How it showed

`searchActors` with the DID gave an empty list, although the display name found the account.

## Cause

The term of the DID is in the document of a verified handle.

## Fix

A query that is a DID is its own candidate, so the index did not have to be rebuilt.

## Test

`TestAccountWithoutAHandleIsFoundByItsDID`.
