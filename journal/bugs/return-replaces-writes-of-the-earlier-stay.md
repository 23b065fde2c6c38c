# A return to a former host replaced writes that a recovery had left there

**Found by** the author of [the rule for the last copy](../decisions/no-command-destroys-the-last-copy.md), for the web client, and by an independent, model-run test of that rule's fixes, for the command line.

**Symptom.** An owner recovered from a backup, and later moved back. The web client imported over the former host's copy, the only one with the writes after the backup.
`account migrate` saved that copy, but not if the former host, cut off from the directory, had acknowledged its last write after the recovery. Both reported success.

**Cause.** The web client compared only revisions. The command line asked only for the current host's lost ranges, which end at its activation, and which a standard host lacks.

**Fix.** Both also ask the directory whether a move, after the epoch that signed the copy, has kept an earlier revision. The command line then saves the copy. A browser has no storage for it, so the web client
refuses, before the first copy and again before the last, and names the command. Its backups now also leave out of `lost-revisions.json` what an import has brought back, as the command line's do.

**Cost.** If the new host has records: up to three requests before a copy. Such a return needs the command line, or the deletion of the old copy.

**Tests.** `TestReturnKeepsAWriteThatTheFormerHostAcknowledgedAfterTheRecovery`, `TestReturnAfterACompleteMoveKeepsNoCopy`, and "a return does not replace writes that a recovery left behind" in Chromium.
