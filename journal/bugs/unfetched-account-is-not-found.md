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

An independent, model-run test of this fix found two outages in its first version. Every unknown `did:web` gave 503 while any host was down, and so did a listed one without a document, for ever. One such owner of a block list then failed a viewer's whole timeline.
Now the document decides which host matters. A listed account counts as absent if its document is gone (404, 410 or no such domain), or if its host deletes it. `TestOutageOfAHostMakesOnlyItsOwnUnknownWebAccountsUnconfirmed`, `TestListedAccountWithoutADocumentIsAbsent` and `TestUnresolvedAccountThatItsHostDeletesIsAbsent` show that.

Counting an account as absent when its document is merely unavailable was built and dropped: the document is often on the host's machine, so one outage would have lifted the account's block lists.

A check at every sign-up was rejected: it costs each view a request, and is lost if the host is down.

## Cost

While any host may have unfetched accounts, a read of an unknown `did:web` looks up its document, and may wait 500 ms for it. A result is renewed after 10 s (it was a minute, for which a new account on a host that was down counted as absent; `TestAbsenceOfAWebDocumentIsLookedUpAgainBeforeItIsUsed`), and is used for up to 2 minutes if that is slow. Without one, the read gives 503.

## Test

`TestListedAccountIsFetchedOnceItsIdentityIsAvailable` and `TestNewAccountOfAnUnreachableHostIsUnconfirmed` in `internal/sync/reposync`.
