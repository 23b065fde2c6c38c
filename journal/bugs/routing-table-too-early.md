# Query nodes changed their routing table too early

Found by an independent, model-run test of reads.

## Symptom

A restarted query node was ready, but refused an app's feed for a second. The rebuild of one partition made cached reads of all
partitions fail.

## Cause

The first table had only the first member that answered. An empty replacement entered the table at once, and a new table discards
the whole cache.

## Fix

The first table waits for one probe of each known member. A partition stays in the table until a replacement is ready, and one
with the same slots only resets the feed.

## Cost

A member that does not answer delays the start of a query node by up to 1 s.

## Tests

`TestFirstTableHasEveryMemberThatAnswers`, `TestRebuiltPartitionKeepsTheRoutingTable`.
