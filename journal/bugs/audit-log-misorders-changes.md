# The audit log's text had the wrong last change

Found by an independent, model-run test of the operator's tools.

## Symptom

Takedown, reinstatement and takedown with one reference read as if the reinstatement were last. `--since 9999-01-01` listed everything.

## Cause

All entries with one reference were merged into the first row. The time overflowed a TID.

## Fix

An entry is not merged into a row before another of its subject. The time is clamped.

## Tests

`TestAuditLogEndsWithTheLastChangeOfASubject`.
