# A preference outside `app.bsky` blocked a move to the reference PDS

## Found by

An independent, model-run test of the clients.

## How it showed

Every run failed in the step `copy`.

## Cause

A Mumble host stores such a preference, and a standard host refuses the whole list.

## Fix

For a standard host those preferences are left out, and a warning names their types.

## Cost

They stay only on the old host and in backups.

## Tests

`TestMoveToReferenceHostKeepsASharedBlockAndReportsAForeignPreference`.
