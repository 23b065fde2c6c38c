# One device's preferences undid another's

**Found by** an independent, model-run test of the clients, which showed it within one device (`web-preference-updates-overlap.md`).

**Symptom.** Two devices read the preferences, and each wrote them back with one change. The first change was lost.

**Cause.** `putPreferences` replaces the whole list, and has no condition.

**Fix, in part.** `getPreferences` returns a `version`, and `putPreferences` refuses another `swapVersion`. The web client sends it, and
repeats its change. Mutes, bookmarks and drafts were never affected, because the host changes them itself.

**Still open.** Other apps send no version. Merging was considered, and not built: without the list that the app has read, an item
that it has removed cannot be told from one that it has never seen. What its session last read is no substitute, since apps cache, and
tabs share a session.

**Cost.** A digest for each read.

**Tests.** `TestPutPreferencesWithAnOutdatedSwapVersionHasNoEffect`, `TestLargestPreferencesCanBeWrittenBackWithTheirVersion`; in `test/browser`, "a change of the preferences keeps what another
device has changed meanwhile". Expected to fail: `TestKnownIssueUnconditionalPutPreferencesUndoesAnotherDevicesChange`.
