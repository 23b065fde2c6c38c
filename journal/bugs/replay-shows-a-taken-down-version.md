# Replays delivered a taken-down record once it was deleted

Found by an independent, model-run test of connectors.

## Symptom

After a `!takedown` with a `cid` and the record's deletion or edit, both streams replayed the labeled version.

## Cause

The partition compared the label with the stored record, not with the replayed one.

## Fix

`findTakedowns` also returns the labeled versions, and the stream compares each replayed record with them. An indexer of an earlier release
returns none.

## Cost

One more point read for a subject that has such a label.

## Tests

`TestEveryRouteAppliesEveryVisibilityRule/default_label_of_each_version,_which_is_then_deleted`
