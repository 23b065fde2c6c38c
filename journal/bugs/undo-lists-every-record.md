# An undo timed out while it listed a large collection

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** With 50,000 follows and a round trip of 140 ms, `mumble follow --undo` failed after 60 s.

**Cause.** [An earlier fix](undo-keeps-taken-down-duplicate.md) ended every undo with a listing of the whole collection.

**Fix.** If a current view names no further record, both clients list at most 10 pages. If the view lags or fails, they still list all.

**Open.** A record that the view has taken down stays if it is not among the newest 1,000. A host has no index by subject, and the unlimited listing was worse.

**Tests.** `TestUndoLimitsItsListingIfTheViewIsCurrent`, `TestKnownIssueUndoKeepsAnOldRecordThatTheViewHasTakenDown`, and in `test/browser`:
"an undo limits its listing if the view is current".
