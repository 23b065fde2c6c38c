# Commits of `did:web` accounts were dropped, or cost an export

## Who found it

An independent, model-run test of synchronization.

## How it showed

A relay that caught up republished about 64 of an account's commits. Two quick commits on a standard host made a view download the repository. One host's hanging names delayed all other `did:web` accounts by 10 s.

## Cause

Inputs beyond 64 of one account, or 256 accounts of all sources, were dropped. A `did:web` commit needs its host's confirmation, and only the head got one.

## Fix

An account may have its share of the memory budget, a relay slows a host down before it drops anything, and each source has its own share of the document requests.
A confirmed head confirms the commits that its signed chain names. On a standard host the commits up to the head are applied as one step, and a head in transit is waited for.

## Options and wrong guesses

An independent, model-run test of this fix found that one account with a slow document and large commits paused its host's whole stream. A relay now stops slowing a host down for 30 s once a document has taken 500 ms (`TestSlowWebDocumentDoesNotPauseItsHostsStream`).

Applying an unsigned chain commit by commit was rejected: a former host with the same key and a relay could invent a state in between.

## Cost

Up to 1,024 document requests at a time instead of 256. On a standard host a view skips the revisions between two confirmed heads, as it did with the export.

## Test

`TestRelayRepublishesTheWholeBacklogOfAWebAccount`, `TestQuickCommitsOfAWebAccountNeedNoDownload` and `TestHangingDocumentsOfOneHostDelayNoOther` in `internal/sync/reposync`.
