# A boot on an old disk declared no loss to views

**Found by** an independent, model-run test of faults.

**Symptom.** With `--archive-commits async`, a view met the minimum revision of a lost write. If the relay had lost the commit too, a view kept showing it.

**Cause.** Only a restore marked each account's first commit, and reset the cursors of `listChangedRepos`. An old disk that passes for a reboot loses commits just as well.

**Fix.** Every start that begins a comparison does both. A host that has more than 8 ranges for an account joins the oldest instead of dropping them, which reboots would otherwise do soon.

**Cost.** After each reboot, views list all heads of the host once, and an account that writes gets a range of 16 bytes. After 8 such starts, a new view answers `NotYet` for the account's revisions
between the oldest of them.

**Tests.** `TestRevisionThatNoPeerHasReceivedIsNotMetAfterRebootsOnAnOldDisk`, `TestOldDiskWithoutRelayResetsAuditCursors`, `TestRestartOnAProvenDiskKeepsAuditCursors`.
