# A record that violated its lexicon's `key` reached `Extract`

Found by an independent, model-run test of the clients and connectors.

## How it showed

An event with the record key `not-a-tid` was listed.

## Cause

The library's validation sees only the record's value.

## Fix

The key is validated too.

## Cost

The indexes of an app whose lexicons restrict a key are rebuilt once.

## Test

`TestRecordWithAnotherTypeOfKeyIsNotIndexed`.
