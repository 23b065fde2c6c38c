# An unconfirmed account was served with a deleted post

## Who found it

An independent, model-run test of synchronization. The journal already had the lagging relay.

## How it showed

With its host down, a rebuilt or restored view served an old revision: after a relay's replay, after a second restart, or on a lagging relay's word.

## Cause

A replayed first commit stored the account, which then no longer counted as unfetched. The next engine kept an unconfirmed account only once its repair had failed again. A relay could confirm a host, although it may be behind the view's lost state.

## Fix

Only its host confirms an account. A commit from before the engine's start cannot be an account's first while its host is unlisted or its repair is pending. An engine takes over the unconfirmed accounts by their repair markers, and keeps each until its marker is removed.

Four tests asserted the unsafe behavior and now assert the opposite: `TestSinkThatMayBeOldIsConfirmedOnlyByItsHost`, `TestRelayConfirmsNoAccountOfAnUnreachableHost`, `TestAccountsOfAnUnreachableHostAreUnconfirmedInAnEmptySink`, and the restore in `TestEngineInVirtualTime`.

## Cost

After a view's machine reboots, the accounts of a host that is down or banned give 503 until that host answers.

## Test

Those four, and `TestUnconfirmedAccountStaysSoAfterARestart` in `internal/sync/reposync`.
