# A read was older than the same node's stream

Found by an independent, model-run test of a view's history.

## Symptom

About 3% of the reads that followed a streamed post reported the previous revision.

## Cause

The stream and the cache follow the feed separately, possibly from different members.

## Fix

Both streams deliver a batch only once the node's cache has reached it.

## Cost

A stream is as late as the cache of its node.

## Tests

`TestReadIsNotOlderThanTheStreamOfItsNode`.
