# A shared ranking had no mark

Found by an independent, model-run test of a view's queries.

## How it showed

While a withheld account's likes were out of the lists, only the one read per second that computed `trending` was marked.

## Cause

The cache of rankings had only the URIs.

## Fix

It keeps the marks with them, also for later pages after the account has returned. Each read of a ranking also declares that it depends on all accounts.

## Test

`TestSharedRankingKeepsTheMarkOfItsComputation`.
