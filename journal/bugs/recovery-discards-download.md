# A recovery discarded the newer download of an interrupted move

## Found by

An independent, model-run test of the clients.

## How it showed

The old host failed during a move, and the owner passed an older backup. That replaced newer drafts, and the command then deleted
its download with the only copy of a blob.

## Cause

Only the repository was compared. Preferences and blobs always came from the named directory.

## Fix

A recovery uses the download if its revision is no lower, and first adds the files that it lacks from the backup.

## Attempts and wrong guesses

An independent, model-run test of this fix found that an old download beat a later backup of the same revision, with newer
preferences. For equal revisions, the later file of preferences now decides
(`TestRecoveryTakesThePreferencesOfALaterBackupOfTheSameRevision`).

## Cost

None. `--abort` discards the download for an owner who wants the older state.

## Tests

`TestRecoveryPrefersTheDownloadOfAnInterruptedMove`.
