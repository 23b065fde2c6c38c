# A slow copy in the browser replaced a later one

**Found by** an independent, model-run test of the clients.

**Symptom.** "Copy my data" stalled in one tab while a second tab moved the account. The move reported success without acknowledged posts,
or left the account deactivated. After a move by the command line, the stalled copy overwrote newer posts and preferences.

**Cause.** `migrationVersion` was read after the download, so the new host accepted the stale upload. The slow tab also lowered the revision
that the tabs share.

**Fix.** Each transfer reads the version, downloads, checks that the move has not been published (or, in a repair after the publication,
completed), and then uploads. A slow tab keeps a later copy's revision. The last step recognizes another device's import by the old host's
commit, and reports the status that the new host has.

**Rejected.** A lock among tabs does not exclude another device.

**Cost.** One more request for each upload, and four for the last step. The slower of two concurrent copies fails, and its user repeats it.

**Tests.** In `test/browser`: "a slow … in another tab does not replace the last copy", "a slow … does not overwrite an account that the
command line has moved".
