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

The two omissions were first left open, because a view rightly omits blocked accounts, and says "not found" until it has heard of an
account. The history has both facts. A page of follows must have every follow between its first and last item, unless a block may
hide it. A complete list of followers, likes or reposts must have each account whose revision the response reports. "Not found"
counts as "inactive" if the response, or an earlier one of that node, reports the account.

## Cost

None for the network.

## Tests

Eight planted bugs of `TestCheckerAcceptsARealHistoryAndCatchesEachPlantedBug`.
