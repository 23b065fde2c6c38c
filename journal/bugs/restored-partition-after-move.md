# Query nodes ignored a partition restored from before its move

Found by an independent, model-run test of operations.

## Symptom

The restored indexer was ready, and running query nodes answered 503 until they were restarted.

## Cause

A query node remembered each retired partition ID for good, and the backup has that ID.

## Fix

A retirement excludes the members of the group that reports it, and any member that is not ready. A ready member of another group
counts.

## Cost

None.

## Tests

`TestPartitionThatIsRestoredFromBeforeItsMoveIsUsed`.
