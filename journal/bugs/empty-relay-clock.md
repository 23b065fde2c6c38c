# An empty relay whose clock was behind lowered its sequence numbers

**Found by** a model-run reading of the code.

**Symptom.** A relay that lost its disk, and started with a clock behind its previous start, issued lower or reused sequence numbers.

**Cause.** The first number is the time in microseconds, and an empty relay has nothing to compare its clock with.

**Fix.** It takes the `Date` of a response of the directory, if that is later. If the directory is down, it stores that the first number is
provisional, and repeats the request before it publishes anything. That delays no event, since each needs the directory anyway.

**Still open.** The directory may share the wrong clock, or the relay's previous clock may have been ahead. No other party keeps a
relay's sequence numbers, so it has the same inputs as at a first start.
A subscriber's cursor is no evidence: it is unsigned, and can arrive after the first event.
`TestKnownIssueEmptyRelayWhoseClockWentBackLowersItsSequenceNumbers` shows that.

**Cost.** The first start waits up to 5 s for a directory that accepts connections and does not answer.

**Test.** `TestEmptyRelayWhoseClockIsBehindStartsAtTheDirectorysTime`, `TestEmptyRelayWhoseClockIsBehindWaitsForTheDirectorysTime`.
