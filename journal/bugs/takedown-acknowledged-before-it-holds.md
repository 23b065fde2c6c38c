# A query node acknowledged a takedown that its reads did not apply

Found by an independent, model-run test of faults and of reads.

## Symptom

With a partition that was not ready after a restart, or a change feed 3 s behind, `takedown` succeeded and the same node kept serving the
subject for up to 5 s.

## Cause

The handler ignored the errors of its wait for the feed, and that wait ended after 1 s.

## Fix

It repeats the cache's `CatchUp` until the request's timeout of 10 s, and then answers 503. The change is stored either way, and the request
is safe to repeat.

## Cost

A takedown takes as long as the feed's lag.

## Tests

`TestTakedownIsAcknowledgedOnlyOnceTheNodeAppliesIt`
