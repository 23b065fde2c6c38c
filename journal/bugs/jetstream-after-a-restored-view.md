# Jetstream accepted a cursor from the period that a restore had lost

**Found by** an independent, model-run test of clients.

**Symptom.** A post was delivered after a view's backup. While the view was down, the post was deleted and its account moved. The restored view
repaired from an export, which had neither event, and the resumed subscriber kept the post.

**Cause.** Only the first start of a feed counted as a gap.

**Fix.** From format 5 on, a partition that starts without continuity stores the time from its last command to that start. After a restore, a cursor in it gets
`OutdatedCursor`. A partition cannot tell an old disk from a reboot, so there the cursor must also have the form of an event's time, and follow every retained event before the start.

**Open.** Any other cursor is the same after an old disk as after a plain reboot. Refusing both would stop standard clients for a day after ordinary reboots.

**Refuted.** A backup of an earlier format was thought to start before its migration, and so to report nothing. A leader waits for every possible migration
(`TestBackupIsMigratedBeforeLeadAndLaterVersionIsRefused`), and 13 of 13 restores of a backup of e71e2c6 on separate processes gave `OutdatedCursor`.

**Cost.** After a plain reboot, an even cursor from a client's microsecond clock is refused if it lies between the view's last event and its start.

**Tests.** `TestJetstreamReportsTheGapOfARestore`, `TestJetstreamReportsTheGapOfAnOldDiskButNotOfAReboot`, `TestKnownIssueJetstreamAcceptsARoundedCursorThatAnOldDiskLacks`.
