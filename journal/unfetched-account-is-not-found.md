# An account that was not fetched was "not found"

## Who found it

An independent, model-run test of synchronization. A check of clients' histories found the same with `--local-witnesses`.

## How it showed

An account gave "not found" for good if its `did:web` document, or its sign-up, was unavailable when its host listed it. One that signed up on an unreachable host gave it for the whole outage.

## Cause

The audit skipped a listed DID without an identity, and advanced its cursor. A host counted as completely fetched once it had been listed.

## Fix

Such a DID is stored with the cursor, gives 503, and is tried again with a backoff of up to a minute. A host with more than 4,096 of them is listed completely again instead.
While a host's audit fails or takes over 2 s, its accounts that are not stored give 503.

## Options and wrong guesses

A check at every sign-up was rejected: it costs each view a request, and is lost if the host is down.

## Cost

While any host may have unfetched accounts, an unknown `did:web` gives 503, because it may be one of them.

## Test

`TestListedAccountIsFetchedOnceItsIdentityIsAvailable` and `TestNewAccountOfAnUnreachableHostIsUnconfirmed` in `internal/sync/reposync`.
