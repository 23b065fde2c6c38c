# A purge deleted an account that no longer matched

Found by an independent, model-run test of moderation.

## Symptom

An account that a moderator reinstated during `delete-account --status takendown` was deleted, with its new post.

## Cause

A batch had only DIDs, from a listing that could be seconds old.

## Fix

A batch carries its selection. The host evaluates it on the state that the change's command requires, and reports the account as skipped otherwise. The listing and the batch share that evaluation.

## Cost

One read of the signup row for each changed account. A leader of 2ed7ce04 ignores the selection, so the check begins once it is upgraded.

## Tests

`TestPurgeSkipsAnAccountThatNoLongerMatches`, `TestPurgeSendsItsSelectionWithEachBatch`.
