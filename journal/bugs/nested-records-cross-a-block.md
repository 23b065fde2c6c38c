# Threadgates, lists and starter packs were shown across a block

Found by an independent, model-run test of moderation.

## Symptom

A blocked account got the blocker's gate and its list in a thread, and the blocker's starter pack in a third account's profile. Reading the
other paths found the same for a pack's list and feeds, and for suggestions from the blocker's follows. A redacted gate, and a redacted
follow in `viewer.followedBy`, were shown too.

## Cause

Each path checked its own subset of status, labels and blocks.

## Fix

They share `IsRecordShown`, through `FindNestedRecord` for a record that the request does not name.

## Cost

One block check for each nested record.

## Tests

`TestEveryRouteAppliesEveryVisibilityRule`, `TestRedactedAuthorKeepsItsListRuleAndLosesItsFollows`
