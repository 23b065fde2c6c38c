# A stalled standard relay confirms a recent copy of a view's disk (open)

**Found by** the author of [the rule for replays](replay-confirms-unsettled-accounts.md), by reading, and reproduced by an independent, model-run test of the latest fixes.

**Symptom.** A view booted on a recent copy of its disk while a host was down. Its standard relay accepted the subscription, and sent nothing. After 10 s the view showed a deleted post.

**Cause.** A standard relay does not name the end of its log, so 10 s of silence count as that end.

**Not tried.** A second subscription above the cursor would get `FutureCursor` from a relay that has nothing more. A relay that never sends that error would then keep a failed host's accounts at 503 until its next commit.

**Test.** `TestKnownIssueStalledStandardRelayEndsItsReplay`.
