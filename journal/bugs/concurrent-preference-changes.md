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

**A mistake**, found by an independent, model-run test of this fix. The list before a session's write stayed known after that write had succeeded, so the session
could undo another's return to it. Test: `TestPutPreferencesDoesNotUndoAnotherSessionsRevert`.

## A forgotten read must not allow a write

**Symptom.** A plain restart was enough to lose a change: the leader no longer knew the second device's read, and took it for a session that had read nothing.

**Fix.** The default is reversed. A change stores a random ID and the other sessions that are open. Such a session may write only if the leader remembers
that it has read that ID. This also replaced the two digests per session, and the special case for a revert.

**Rejected.** Storing only the last writer refuses a tool that signs in and imports a list, although its session is newer than every change. Storing each
session's first read would keep every blind write working, but turns a read into a write, which a full disk refuses.

**Cost.** A session that was open at another's change must read before it writes, and once more after a restart. `version` is a keyed digest if there is a birth date:
an app that may not see the birth date could otherwise have found it by hashing 40,000 candidates.

**Tests.** `TestRestartDoesNotLetASessionUndoAnUnreadChange`. Two tabs of one session remain a limit: `TestSessionReplacesItsOwnPreferencesUnlessItSendsSwapVersion`.
