# A new host signed below a revision that views had accepted

**Found by** an independent, model-run test of the recorded limits.

**Symptom.** After a move from a host whose clock was 280 s ahead, a read with that host's last revision gave `NotYet`.

**Cause.** Views accept a revision up to 5 minutes ahead, and the host continued only from one up to 4 minutes ahead.

**Fix.** Both limits are 5 minutes.

**Left.** A new host whose own clock is behind by more than the remaining margin still signs a lower revision.

**Test.** `TestImportedRevisionThatViewsAcceptIsContinued`.
