# A view never erased an account that a standard host had deleted

## Who found it

An independent, model-run test of synchronization.

## How it showed

The account was hidden, but its records stayed in the store.

## Cause

`RepoNotFound` was taken for a possible loss, after which the records are kept. A standard host gives that answer after a deletion too.

## Fix

For a standard host it now erases the records, unless the account is moving there. Sweeps find the accounts that an earlier release has only hidden.

## Options and wrong guesses

An independent, model-run test of this fix found that an erased account stayed "deleted" when its host restored it at a lower revision. A view's revision must not decrease, so it now gives 503 until the host passes the erased one (`TestErasedAccountThatReturnsAtALowerRevisionIsUnconfirmed`).

## Cost

An account that such a host loses and restores is downloaded again.

## Test

`TestAccountThatAStandardHostHasDeletedIsErased` in `internal/sync/reposync`.
