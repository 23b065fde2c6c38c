# A late response lowered a client's position token

## Found by

A model-run reading of the code.

## How it showed

After a response with an older token, the Go client and the web client sent that one, so another query node could answer from before
what they had shown. A response without a token erased it.

## Cause

Each response replaced the token, and concurrent ones arrive in any order.

## Fix

Both keep the higher offset of each partition's feed. Tokens of different feeds cannot be compared, and a node catches up for them, so the
last one applies. The web client also keeps the token of an error. The Go client does not, because its errors have no headers.

Sending several tokens was rejected: earlier releases refuse that, and the header would grow with the concurrency.

## Cost

The token's layout is now documented, and so is part of the protocol.

## Tests

`TestLateResponseDoesNotLowerThePosition`; in `test/browser`, "a late response does not lower the position token".
