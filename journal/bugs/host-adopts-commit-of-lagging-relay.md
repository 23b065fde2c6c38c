# A new host adopted a commit that the former host had signed after the move

Found by an independent, model-run test of the core.

## Symptom

The host's relay had `--standard-directory`, and accepted a backdated commit before it learned of the move. `activateAccount` took that commit from the relay, and signed it for good.

## Cause

The host took a relay's acceptance as proof that a commit precedes the move. That holds only with barriers.

## Fix

Such a relay sets `mayFollowMove` in `getCommits`, and the host then adopts nothing from it. A restore, which asks for the host's own commits, ignores the field.

## Cost

With only such relays, a move whose export lacks a commit gets `RepoBehind` and needs another export, as without a relay. Both the relay and the host need the upgrade.

## Tests

`TestActivationAdoptsNoCommitFromARelayWithoutBarriers`
