# A standard host was never audited or repaired

## Who found it

An independent, model-run test of external peers.

## How it showed

Accounts were missing, or kept deleted posts, after an empty page of `listRepos`, one malformed row, or a proxy that answers unknown methods with 403, 500 or 502.

## Cause

An empty page ended the listing, a row's error failed its page, and only five statuses meant "no extension".

## Fix

Only the absence of a cursor ends a listing, or 1,000 empty pages in a row. A row keeps its valid fields, and a head without a revision is checked with the host.
After two failures of an extension, any error but 429, 503 and a failed connection leads to the standard method. A host counts as standard only once that has answered. A host without `getRepoStatus` is asked with `getRecord`.

## Cost

A Mumble host whose `listChangedRepos` keeps failing is swept with `listRepos` meanwhile.

## Test

`TestSweepContinuesAfterAnEmptyPageAndAMalformedRow` and `TestHostWhoseProxyRefusesOtherMethodsIsRepaired` in `internal/sync/reposync`.
