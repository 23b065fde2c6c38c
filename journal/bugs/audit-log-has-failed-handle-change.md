# The audit log had a change of handle that had failed

Found by an independent, model-run test of moderation.

## Symptom

The directory refused the operation, and the log still had `update-handle`.

## Cause

The entry was written with the request to the directory, not with its effect.

## Fix

The entry waits in a row of its own, and joins the log in the command that adopts the published handle. That also covers a handle that the host adopts after a restart.

## Tests

`TestAuditLogHasAHandleChangeOnlyOnceItIsPublished`.
