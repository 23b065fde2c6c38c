# An account that its host had lost stayed visible

## Who found it

The journal already had it, and an independent, model-run test reproduced it. Tests of synchronization and of open leads found two more ways.

## How it showed

The host answered `RepoNotFound`, and relays and views kept the account: if it was lost before the first listing, behind a proxy that answered 404, or with a restart between two pages.

## Cause

Only some complete listings were compared with the stored accounts. A 404 erased the cursor, so the host reported no reset. The cursor was stored page by page, and the need to compare only in memory.

## Fix

Every complete listing is compared. Its cursor is stored after the markers of the omitted accounts, so a restart repeats it. The cursor survives any error but the host's own 400.
A relay's commit that is older than the last complete listing cannot bring an account back. Audit cursors have a new key, so the first start of this release lists every host completely, which repairs what the bug left.

A test had been changed to wait for the first listing, and the gap had been added to the promises. Both are undone.

## Options and wrong guesses

An independent, model-run test of this fix found that the listing after an upgrade counted as a backfill, and fetched 200 of 200 repositories whose commits were in the relay's backlog. A host that was listed before now waits for the streams (`TestRepeatedCompleteListingWaitsForTheStreams`).

## Cost

One scan of the identity mirror after each first listing; scans share a twentieth of one processor. A restart during a complete listing starts it again, without fetching stored accounts.

## Test

`TestAccountLostBeforeTheFirstListingIsHidden`, `TestAccountLostBehindAProxyThatAnswersNotFoundIsHidden` and `TestRestartDuringAListingAfterAResetStillFindsOmissions` in `internal/sync/reposync`.
