# A named token's change was audited as root's

Found by an independent, model-run test of moderation.

## Symptom

With `Connection: Authorization`, a request through a follower took effect as `root`.

## Cause

The follower's reverse proxy dropped the headers that `Connection` named. The leader took a forwarded request without a named token for root's.

## Fix

The follower removes `Connection` before it forwards, so no header that it has acted on is lost. The leader refuses a request without a token.

## Tests

`TestFollowerKeepsTheHeadersThatConnectionNames`.
