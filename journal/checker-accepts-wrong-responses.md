# `mumble check` accepted four kinds of wrong response

## Found by

An independent, model-run test of the operator's tools.

## How it showed

A history passed with a forged value from a host's `getRecord`, a forged display name, an omitted follow, or "not found" for an
active account.

## Cause

No rule read those fields and errors.

## Fix

A host's value must hash to its CID, and a display name must be that of a profile that the account may have at the reported
revision.

**Not fixed:** the two omissions. A view rightly leaves out follows of accounts that the history does not sample, and says "not
found" until it has heard of a new account. A rule without false reports needs both facts in the history.

## Cost

None for the network.

## Tests

Two planted bugs of `TestCheckerAcceptsARealHistoryAndCatchesEachPlantedBug`; `TestKnownIssueCheckerAcceptsOmissions`.
