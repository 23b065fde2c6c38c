# A resumed move gave up the commits that a restore had lost

## Found by

An independent, model-run test of the clients.

## How it showed

The old host was restored during an interrupted move and knew that it lacked commits. The next run moved the account without them.

## Cause

Only the first step read `lacksCommits`.

## Fix

Every download reads it.

## Attempts and wrong guesses

An independent, model-run test of this fix found that `--abort` then activated the old host, which gave the commits up, and
deleted the download that had them. It now fails, and names that download.

## Cost

One request for each copy.

## Tests

`TestResumedMoveIsRefusedOnceTheOldHostLacksCommits`.
