# Partitions ordered labels with one `cts` differently from the query node

Found by an independent, model-run test of connectors.

## Symptom

A takedown that was extended, or applied again after its negation, with the same `cts` ended in counts and streams, although `queryLabels`
had it.

## Cause

The node's table keeps the later label in the stream. A partition keeps the first or the ended one, so that updates commute.

## Fix

The table gives each takedown an order time, one microsecond after the rows that it replaces if its `cts` is not later, and forwards that.
The replicated command is unchanged.

## Cost

One more row for such a label.

## Tests

`TestLabelsWithOneCreationTimeApplyInTheOrderOfTheStream`
