# An assembly could see an account as confirmed, and then as unconfirmed

Found by a model-run review of the manual's limits and of the journal.

## How it showed

Only in a test of the cache. It is the order that [an earlier fix](account-confirmed-during-an-assembly.md) left open.

## Cause

A cell was evicted after its use, and another read filled it as unconfirmed. The new cell is valid for earlier pins.

## Fix

An assembly that has found a new provisional cell is repeated if an eviction took place during it. It keeps those cells, so each repetition needs a further one.

## Cost

One atomic load for each assembly.

## Test

`TestAccountThatIsEvictedAndRefilledAsUnconfirmedHasOneStateInAnAssembly`.
