# A resumed move gave up the commits that a restore had lost

## Found by

An independent, model-run test of the clients.

## How it showed

The old host was restored during an interrupted move and knew that it lacked commits. The next run moved the account without them.

## Cause

Only the first step read `lacksCommits`.

## Fix

Every download reads it.

## Cost

One request for each copy.

## Tests

`TestResumedMoveIsRefusedOnceTheOldHostLacksCommits`.
