# A move to the reference PDS omitted a blob that had been uploaded there before

## Found by

An independent, model-run test of the clients.

## How it showed

After a return to the reference PDS, `getBlob` failed for an image that the owner had once uploaded there without posting it. The command gave no warning.

## Cause

That host's `listMissingBlobs` omits a blob that it holds only temporarily, and an import does not make it permanent.

## Fix

For a standard host, the command requests each referenced blob that is not listed, and uploads those that are not served. One that the host has taken down is reported as missing.

## Cost

One more request for each blob in a move to a standard host.

## Tests

In `test/peers`: `TestMoveToReferenceHostUploadsABlobThatItHoldsOnlyTemporarily`.
