# A view's restart discards its spooled backlog

**Found by** an independent, model-run test of the fixes of backlogs.

**Symptom.** After a clean restart in a purge that its relays had trimmed, a view fetched all 12 purging repositories from the host.

**Cause.** Spool files are unlinked, and the stored cursor stays behind them, so the relays answer `OutdatedCursor`.

**Open.** No fix was attempted: the view converges with correct answers, and too little time was left to test a change to ingestion.
A fix needs a durable spool.

**Test.** `TestKnownIssueRestartDiscardsASpooledBacklog`.
