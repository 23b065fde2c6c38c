# A repeated revocation of a token hid that it was not archived

Found by an independent, model-run test of the core.

## Symptom

In an outage of the archive, the first `token revoke` got 503 and the second `TokenNotFound`. After a lost disk the token worked again.

## Cause

The refusal was based on state that the archive lacked.

## Fix

It waits for the archive first, as a repeated takedown does.

## Tests

`TestRepeatedRevocationOfATokenWaitsForTheArchive`.
