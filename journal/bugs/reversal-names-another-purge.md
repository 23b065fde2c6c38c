# The printed reversal of a purge reinstated other accounts

Found by an independent, model-run test of moderation.

## Symptom

After `--ref spam,round2`, the printed command reinstated the purge `spam`. Reversing a purge also reinstated an account that a moderator had taken down on its own afterwards.

## Cause

`--takedown-ref` was split at commas, and the reference was printed without quotes. A later takedown of one account kept the purge's reference.

## Fix

References, email patterns and paths are not split, and the printed reference is quoted for a shell. A takedown of one account replaces the reference. A later purge still does not: running one purge twice gives two generated references, and only the first is printed.

## Tests

`TestPrintedReversalNamesOnlyItsPurge` passes the printed command through `sh`. `TestReversalOfAPurgeSparesALaterTakedownOfOneAccount`.
