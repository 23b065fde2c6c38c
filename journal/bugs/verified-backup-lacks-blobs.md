# A verified backup lacked a blob, or kept a damaged one

## Found by

An independent, model-run test of the clients.

## How it showed

An avatar that was replaced during a backup was missing from it. A truncated blob file was reported as verified, and never fetched
again.

## Cause

The blobs came from `listBlobs`, which describes a later revision than the export. An existing file was trusted by its name.

## Fix

The blobs are those that the export's records refer to. If one is missing and the head has moved, the update is repeated, up to
three times. Every stored blob is hashed at each update.

## Cost

An update reads all stored blobs. A backup of an account with a blob that its host never had now exits with 1, as it did for a
damaged one.

## Tests

`TestBackupHasTheBlobsOfItsOwnRevision`, `TestBackupFetchesADamagedBlobAgain`.
