# A recovery changed the directory before it found a damaged backup

## Found by

An independent, model-run test of the clients.

## How it showed

With a truncated `preferences.json`, or a blob without its `.type` file, the recovery revoked the old host and then failed in
every run.

## Cause

Only the repository was verified first.

## Fix

The preferences are parsed before anything changes. A blob without a type is uploaded as `application/octet-stream`.

## Cost

None.

## Tests

`TestRecoveryChecksThePreferencesBeforeItChangesTheIdentity`.
