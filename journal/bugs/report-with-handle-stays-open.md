# A report whose URI had a handle stayed open after the takedown

Found by an independent, model-run test of moderation.

## Symptom

It stayed open after takedowns of that URI and of the account, and `audit-log --subject` with that URI was empty.

## Cause

Subjects were compared as text with the form that has the DID.

## Fix

The host stores a report with the DID, and the commands resolve a URI's handle. Reports from earlier releases keep theirs.

## Tests

`TestTakedownClosesAReportWhoseURIHasTheHandle`, `TestAuditLogEndsWithTheLastChangeOfASubject`.
