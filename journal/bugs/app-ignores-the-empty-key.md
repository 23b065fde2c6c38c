# An app could not read the list of the empty key

Found by an independent, model-run test of the clients and connectors.

## How it showed

After `emit("", ...)`, `Page` and `Count` returned nothing.

## Cause

The indexer stored those entries, but the reader took the key for invalid.

## Fix

It is a key like any other.

## Test

`TestEmptyKeyHasAList`.
