# A purge hid only its first batch while the archive was unavailable

Found by an independent, model-run test of moderation.

## Symptom

It took down 1,000 of 1,200 accounts, and said that none had changed.

## Cause

An applied but unarchived takedown looked like any transient failure, so the first batch was repeated.

## Fix

The result says `unarchived`. Such accounts go to the end of the queue, so all are hidden before any is waited for, and the final error counts them.

## Tests

`TestBatchSaysThatATakedownAppliesWithoutTheArchive`, `TestPurgeReachesEveryAccountWithoutTheArchive`.
