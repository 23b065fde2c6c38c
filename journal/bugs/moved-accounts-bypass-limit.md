# Accounts that moved in bypassed a relay's limit

## Who found it

Suspected in a model-run reading of the code, and shown by an independent, model-run test of operations.

## How it showed

A host with a limit of 1 had 4 accounts at the relay, and was not throttled.

## Cause

The limit applied only to accounts without a stored head.

## Fix

An account that moves to a host without room is recorded as refused, and stays withheld and uncounted until there is room.

## Options and wrong guesses

Refusing every withheld account above the limit was rejected: it would also stop the key rotations of admitted accounts.

## Cost

One checkpoint key per refused account.

## Test

`TestAccountThatMovesBeyondTheLimitWaitsUntilItIsRaised` in `internal/sync/reposync`.
