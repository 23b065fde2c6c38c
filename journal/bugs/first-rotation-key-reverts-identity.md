# A first rotation key undid a change of handle or signing key

## Found by

An independent, model-run test of the clients.

## How it showed

A change made while the command waited for the password was reverted, and writes were refused.

## Cause

The host signed the data that the command had read, on top of whichever operation was then the latest.

## Fix

The command publishes nothing unless the operation follows the one that it read.

## Cost

The owner repeats the command.

## Tests

`TestFirstRotationKeyDoesNotUndoAChangeDuringThePrompt`.
