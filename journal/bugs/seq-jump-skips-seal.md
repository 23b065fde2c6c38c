# A recovery's seq jump makes a relay skip a seal

**Found by** an independent, model-run test of restores.

**Symptom.** A single host returns to its former machine while its relay is down, and a password is changed. The relay returns. A later
restore undoes the change, and the replaced password works again.

**Cause.** The seal's seq is at or below the relay's cursor. If recovery sets `MinSeq` before the relay subscribes, the
relay gets no `FutureCursor`, so the seal waits for the daily backfill. The jump in `beginLateRecovery` is a regression of f81e461. The one in
`beginRecovery`, after a restart, is older.

**Fix.** A Mumble host's seqs are consecutive except at a recovery. If the first event of a subscription does not directly follow the cursor,
the relay copies all of that host's seals, as after `FutureCursor`. Commits need nothing, because the cursor of the head audit names the host's term.
With separate processes, the replaced password worked again in 3 of 3 runs before, and in 0 of 3 after.

**Rejected.** Calling `DeferSeal` in `FailDiskCheck` for every account sealed since the unchecked start would miss the restart. `FutureCursor` for a
cursor inside a jump would make every consumer read the whole log again after each restore.

**Cost.** Each relay lists a host's seals once after each reboot or restore of that host. The skipped seal has no copy until then, which `pendingGaps` shows.
A relay of an earlier release still waits for its daily copy.

**Test.** `TestRelayCopiesTheSealsBeforeASeqJump`.
