# A restore lost the records of an account that moved in and was deactivated

## Who found it

The journal already had it, and an independent, model-run test reproduced it.

## How it showed

The restored host had no records of the account, or those of its backup, although the relay had reported no pending gap.

## Cause

The relay copies an export when its stream does not lead to an account's head. A host exports no inactive account, and `pendingGaps` omitted such accounts.

## Fix

`getRepos` with `sealsInactive` returns an inactive repository encrypted with the account's seal key. The relay stores that like any export, and the restored host opens it.
It accepts only a head that the account's seal covers, because a later one would count as proof of an activation. `pendingGaps` counts every gap that has not been copied, so also those of a host of an earlier release.
A new account whose history the relay could not read, after a quota or an outage, is now exported too.

## Options and wrong guesses

Only counting the gap would have been a warning, with the records still lost. The first version missed an account that left and returned while the relay was down: its host is unchanged for the relay. Any account that is inactive in a new epoch is now copied.

## Cost

A new optional field in `getRepos`. Anyone can learn the size of an inactive repository. A relay downloads an inactive account again when its key changes.

## Test

`TestRestoreRecoversAccountsThatMovedHereAndWereDeactivatedAtOnce` in `internal/host`; `TestSealedExportOpensOnlyForItsHostAndAccount`.
