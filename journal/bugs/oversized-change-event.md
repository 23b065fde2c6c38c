# One commit stopped a view with many apps

Found by an independent, model-run test of reads.

## Symptom

With 11 `topics` feeds, the deletion of 200 posts with long hashtags made every member exit, and again at each start.

## Cause

The change held every removed entry, and exceeded the 128 MiB of an event.

## Fix

A change with more than 64 MiB of entries is emitted without them, and is flagged. The caches of indexers and query nodes discard
what they have of that partition; streams and imports read only records. A committed command of this kind now replays.

## Alternatives and limits

The change cannot be divided or staged by its size: members may have different indexes, and must agree on the offsets.

## Cost

Such a commit empties the query nodes' cached data of its partition.

## Tests

`TestOversizedChangeOmitsItsEntries`.
