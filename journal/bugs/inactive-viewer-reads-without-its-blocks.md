# An inactive viewer read without its own blocks and follows

Found by an independent, model-run test of clients.

## Symptom

A deactivated account got 200, unmarked, with the posts of an account that it blocks.

## Cause

Only the methods that require a viewer checked its status.

## Fix

Every method that uses the viewer refuses an inactive one. Applying its stored blocks was rejected, because its follows and likes would
still be missing.

## Cost

One cache lookup for each read. An inactive account reads only without its token.

## Tests

`TestInactiveViewerIsRefusedWhereverItsBlocksApply`
