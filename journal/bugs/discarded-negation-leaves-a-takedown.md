# A takedown stayed if its labeler discarded the negation unread

Found by a model-run review of the documented limits.

## Symptom

After `OutdatedCursor`, the subject stayed hidden until every node had restarted without that labeler.

## Cause

A replay cannot deliver what the labeler has discarded, and the table keeps what it has.

## Fix

After such a gap, the node asks the labeler's `queryLabels` about each earlier takedown, and stores a negation of those that it lacks. A
restored labeler does not cause that, because its takedowns are lost and not reversed. The takedown still stays if the labeler has no
`queryLabels`, or if every node that had the label has also lost its disk.

## Cost

One request for 20 takedowns, after a gap.

## Tests

`TestTakedownEndsAfterItsNegationWasDiscarded`
