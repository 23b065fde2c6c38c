# A fenced host acknowledged drafts, mutes, bookmarks and preferences

**Found by:** an independent, model-run test of clients.

**Symptom:** Writes to the old host after the move's last copy got 200, and were not on the new host.

**Cause:** Only commits checked the fence. Preferences could not simply do the same, because the destination is fenced too and must take
`putPreferences`.

**Fix:** A host that has signed a move, or that the account has left, refuses them with `AccountMigrated`. A destination takes only `putPreferences`,
since the last copy would replace anything else. A former host counts as a destination from the import on.

**Cost:** In a move back to a former host, `importRepo` must precede `putPreferences`, as it does in the standard sequence.

**Test:** `TestOnlyTheDestinationOfAMoveAcceptsPreferences`.
