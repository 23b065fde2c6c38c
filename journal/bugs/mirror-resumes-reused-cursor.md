# A mirror resumed a reused cursor without a notice

**Found by** an independent, model-run test of the core, by reading, and reproduced by one of the latest fixes.

**Symptom.** A relay answered a cursor that [a deposed leader had reused](survivor-tail-reuses-sequence-numbers.md) with `OutdatedCursor`. A mirror that copied those events afterwards continued silently.

**Cause.** Only the relay knew those numbers.

**Fix.** Each handshake has them in `Mumble-Reused-Seqs`, and a mirror applies and repeats them. A mirror serves only while it is connected, so it stores nothing.

**Cost.** A read of one row for each subscription, which one with a cursor already had.

**Test.** `TestCursorThatADeposedLeaderHasReusedIsOutdated`.
