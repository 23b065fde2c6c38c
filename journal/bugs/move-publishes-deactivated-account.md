# A move made a deactivated account public

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

Completing or abandoning the move of a deactivated account activated it, in the browser and with the command line.

## Cause

`activateAccount` was the only way to end a fence, and it also set the status.

## Fix

It takes `keepDeactivated`. Both clients read the status from the old host, and send that field. A standard new host is not
activated at all.

## Attempts and wrong guesses

Leaving the new copy unactivated was the first idea. Its head would keep the old key's signature, so no backup of it would verify.

**Not fixed:** an independent, model-run test of this fix found exactly that at a standard host, which signs only with a write and
refuses writes while the account is deactivated. After a reactivation, views hide the account until its next write. The only
alternative is to make it public for a moment, so the command warns instead
(`TestKnownIssueReactivatedAccountIsUnsignedAfterAMoveToAStandardHost`).
The web client's reactivation now sends such a host the empty `applyWrites` that `account migrate` sends after its own activation. The test
"a reactivation makes a standard host sign the repository" checks that request against a simulated host. Another app's reactivation runs no code of Mumble.

## Cost

One new input field. A host of format 3 ignores it, so the clients deactivate the account again at once; there it is public for
one round trip.

## Tests

`TestDeactivatedAccountStaysSoAfterAnAbortOrAMove`; in `test/browser`, "a deactivated account stays so after an abandoned move and
after a completed one".
