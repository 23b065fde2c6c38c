# A new host signed below a revision that views had accepted

**Found by** an independent, model-run test of the recorded limits.

**Symptom.** After a move from a host whose clock was 280 s ahead, a read with that host's last revision gave `NotYet`.

**Cause.** Views accept a revision up to 5 minutes ahead, and the host continued only from one up to 4 minutes ahead.

**Fix.** Both limits are 5 minutes.

**A new host with a slow clock** still signed a lower revision, because it could not tell which of the two hosts was wrong. It already reads the directory's clock every minute, to notice that its own is ahead.
It now continues from a revision that is at most 5 minutes ahead of either clock, by adding one for each commit until its own has caught up.

**Cost.** If the directory's clock and the former host's are both far ahead, the new host continues above a revision that consumers reject. A slow host that has not reached the directory since its start has only its own clock.

**Tests.** `TestImportedRevisionThatViewsAcceptIsContinued`, `TestNewHostWithASlowClockContinuesAboveTheImport`.
