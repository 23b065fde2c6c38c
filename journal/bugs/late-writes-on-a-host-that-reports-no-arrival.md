# `--late-writes keep` overwrote a deactivated account on a standard host

**Found by** an independent, model-run test of the fixes of moves.

**Symptom.** Another device completed the move, posted and deactivated. The first device then erased that post and activated the account. A host of format 3 was affected too.

**Cause.** [The earlier fix](late-writes-after-another-devices-move.md) relied on `hasArrived`, which those hosts do not report.

**Fix.** A head above the import that has the directory's current signing key also proves the arrival.

**Limit.** A standard host on which the account has never written has signed no such head. The README's row on unfinished moves covers that.

**Cost.** One read of the head, if it differs from the import.

**Test.** `TestLateWritesDoNotReplaceAnAccountOnAHostThatReportsNoArrival`.
