# A request with an accept header relied on the partition's copy of a takedown

Found by an independent, model-run test of connectors.

## Symptom

For up to 5 s after a partition's rebuild, clients that sent `atproto-accept-labelers` got posts that a default labeler had taken down.

## Cause

The node applied its own table only to requests without the header.

## Fix

Every request gets the takedowns of every default labeler from the node's table. The node also notices a new partition session within 0.5 s,
which restores counts.

## Cost

A Bloom filter test for each post and account, as requests without the header had. Such requests also get 503 while a starting node fetches
a default labeler.

## Tests

`TestRedactionHidesWhatALabelerHasTakenDown/default_labeler`, which had asserted the unredacted answer
