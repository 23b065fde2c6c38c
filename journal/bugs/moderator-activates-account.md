# A moderator could publish an account that its owner had deactivated

Found by an independent, model-run test of moderation.

## Symptom

`updateSubjectStatus` with `deactivated.applied=false` succeeded for a moderator.

## Cause

The whole method had one role.

## Fix

An activation requires the role `admin`, which can already set the password. Storing who had deactivated the account would have let a moderator undo their own deactivation, but the owner can do that.

## Tests

`TestOnlyAnAdminActivatesAnAccount`.
