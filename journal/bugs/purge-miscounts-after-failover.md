# A purge counted its own changes as unneeded, and did not leave a dead member

Found by an independent, model-run test of moderation.

## Symptom

After a lost response it printed "0 accounts were taken down" and no reversal. If `--url` named the member that died, it stopped after 30 s.

## Cause

A repeated batch found each change in effect. The command used the client that ignores a group's members.

## Fix

Each run has a random ID, and each change stores a receipt under it in the same command, for an hour. A repeated batch reports what has a receipt, and does not apply it again, so it cannot undo a reinstatement in between. That makes a batch safe to send to any member.

Comparing the account's takedown reference was the first idea. It needs no row, but a reinstatement and a deletion leave no reference, and a deleted account's handle no longer resolves.

## Cost

One row of about 90 bytes for each changed account, for an hour.

## Tests

`TestRepeatedBatchReportsItsChangesAndMakesThemOnce`, `TestPurgeSurvivesTheMemberThatItNames`.
