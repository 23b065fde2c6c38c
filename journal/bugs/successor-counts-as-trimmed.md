# A Jetstream cursor from a burst repeated events after a split

**Found by** an independent, model-run test of the fixes of views. No release had this bug.

**Symptom.** A client that resumed after a burst of 8,000 records received all of them again, although nothing was trimmed.

**Cause.** [An earlier fix](jetstream-cursor-from-a-burst.md) took a successor without a change before the burst as trimmed, because its source might have been.

**Fix.** The progress of the copy stores the time from which the source retained every change. A copy by an earlier build lacks it, and still counts as trimmed.

**Test.** `TestJetstreamEventsKeepTheirTimesAfterMovesAndSplits`.
