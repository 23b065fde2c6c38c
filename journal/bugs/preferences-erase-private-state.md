# Saving settings erased newer private state while an account was deactivated

**Found by:** the journal already had it as a limit; a model-run test reproduced it.

**Symptom:** An app wrote back its stale copy of the preferences, and the mutes, bookmarks and drafts added since were gone.

**Cause:** `putPreferences` took every deactivated account for one that is being imported.

**Fix:** It replaces private state only at the destination of a move, or after `importRepo`.

**Cost:** None.

**Test:** `TestStalePreferencesKeepThePrivateStateOfADeactivatedAccount`. `TestPutPreferencesReplacesDraftsOnlyInAnImport` asserted the bug, and now
imports first.
