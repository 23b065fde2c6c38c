# One device's preferences undid another's

**Found by** an independent, model-run test of the clients, which showed it within one device (`web-preference-updates-overlap.md`).

**Symptom.** Two devices read the preferences, and each wrote them back with one change. The first change was lost.

**Cause.** `putPreferences` replaces the whole list, and has no condition.

**Fix, in part.** `getPreferences` returns a `version`, and `putPreferences` refuses another `swapVersion`. The web client sends it, and
repeats its change. Mutes, bookmarks and drafts were never affected, because the host changes them itself.

**Fix for other apps.** They send no version, so the leader serves `getPreferences`, and remembers a digest of what each session has last read or
written. A `putPreferences` that would replace another list gets `InvalidSwap` until that session reads again. A session that has read nothing,
and the destination of a move, may replace anything.

**Rejected.** Merging needs the list that the app has read, and an app that caches may have an older one than its session's last read. Storing the
digests would make every read a replicated write.

**Still open.** Two tabs that share a session send the same requests as one tab that deliberately replaces its own change, which must succeed.
A new leader, or one that has over 50,000 readers, does not know every earlier read.

**Cost.** Followers forward `getPreferences`, and the leader uses about 8 MB. An app gets an error where it silently undid a change.

**Tests.** `TestPutPreferencesWithAnOutdatedSwapVersionHasNoEffect`, `TestLargestPreferencesCanBeWrittenBackWithTheirVersion`; in `test/browser`, "a change of the preferences keeps what another
device has changed meanwhile". `TestPutPreferencesDoesNotUndoAChangeThatItsSessionHasNotRead`, `TestDraftOfAnotherSessionDoesNotConflictWithPutPreferences`.
Expected to fail: `TestKnownIssueUnconditionalPutPreferencesUndoesAChangeOfTheSameSession`.

**A mistake**, found by an independent, model-run test of this fix. The list before a session's write stayed known after that write had succeeded, so the session
could undo another's return to it. Test: `TestPutPreferencesDoesNotUndoAnotherSessionsRevert`.
