# A did.json with a byte-order mark stopped its account

Found by an independent, model-run test of clients.

## Symptom

Every write got 503.

## Cause

`encoding/json` refuses the mark, which some editors write.

## Fix

The document is decoded as any other text file is.

## Tests

`TestWebDocumentMayHaveAByteOrderMark`.
