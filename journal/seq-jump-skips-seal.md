# A recovery's seq jump makes a relay skip a seal

**Found by** an independent, model-run test of restores.

**Symptom.** A single host returns to its former machine while its relay is down, and a password is changed. The relay returns. A later
restore undoes the change, and the replaced password works again.

**Cause**, from reading the code. The seal's seq is at or below the relay's cursor. If recovery sets `MinSeq` before the relay subscribes, the
relay gets no `FutureCursor`, so the seal waits for the daily backfill. The jump in `beginLateRecovery` is a regression of f81e461. The one in
`beginRecovery`, after a restart, is older.

**Fix.** Open and untried. Suggested: a relay backfills seals after any discontinuity in a host's seqs. Calling `DeferSeal` in `FailDiskCheck`
for every account sealed since the unchecked start would miss the restart.

**Test.** `TestKnownIssueSeqJumpMakesARelaySkipASeal` covers the restart only.
