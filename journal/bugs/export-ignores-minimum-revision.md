# A view's exports ignored minimum revisions, and ran ahead of its other reads

Found by an independent, model-run test of reads.

## Symptom

`getRepo` and `getHeads` answered a `Mumble-Min-Rev` with an earlier repository. After either had reported a revision, the same node's feed could report an earlier one.

## Cause

Both called the partition directly, and only the cache's endpoints read the headers.

## Fix

A guard of the node's router applies the headers to every route that is no endpoint, so a later route cannot forget them. An export's first byte, and a list of heads, wait until the cache has caught up with the partition.

## Cost

Two lookups of a header for each request, and one empty fill for each export.

## Tests

`TestEveryRouteChecksTheMinimumRevision` enumerates the routes. `TestExportIsNotRevealedBeforeTheCacheHasItsState`.
