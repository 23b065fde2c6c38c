# A delayed request of a migration undid a later one

**Found by** an independent, model-run test of clients.

**Symptom.** A delayed `importRepo` or `putPreferences` replaced the last copy. A delayed `signPlcOperation` stopped writes after an abort.

**Cause.** None had a precondition. `minRev` guarded only the activation, which any app could request without it.

**Fix.** Each account has a migration version, which `checkAccountStatus` reports. The three methods accept it in
`Mumble-Expected-Version`, check it in their command and advance it, as every activation does. For clients that do not send it, an
incoming account refuses an import that is older than the one that it has.

**Rejected.** Comparing the head or the preferences would accept a delayed request whenever the value had come back.

**Cost.** One more request before each of the three. Going back to an older export in the middle of a move needs the header. A
delayed `putPreferences` without the header cannot be recognized, unless its client has closed the connection.

**Tests.** `TestDelayedImportDoesNotReplaceALaterOne`, `TestDelayedPreferencesDoNotReplaceTheLastCopy`,
`TestDelayedSignatureDoesNotFenceAfterAnAbort`.
