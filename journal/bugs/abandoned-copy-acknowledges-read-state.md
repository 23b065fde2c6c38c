# The copy of an abandoned move acknowledged `updateSeen`

**Found by** a model-run reading of the code, and then shown on real processes.

**Symptom.** A host that had imported an account, whose move was never published, answered `updateSeen` and `putPreferences` with 200. The account's own host had neither.
Mutes, drafts and notification settings were refused.

**Cause.** `updateSeen` made the exception for a move's destination that only `putPreferences` needs.

**Fix.** It shares the check of the other private writes. Mumble's clients copy the read state after the activation.

**What remains.** The standard sequence of a move sends `putPreferences` before the directory changes, and has no request that ends an abandoned move. A write by an app has
the same form, so the destination cannot refuse it.

**A failed attempt.** The destination refused a `putPreferences` without the version header, which Mumble's own moves send. The known issue's test passed, but the standard
sequence got `AccountMigrated` (`TestOnlyTheDestinationOfAMoveAcceptsPreferences`), so no other tool could have moved preferences to a Mumble host. It was discarded.
The destination cannot forward the write or compare it with the old host's preferences either, because it has no credentials there.

**Cost.** Another tool must send `updateSeen` after `activateAccount`.

**Tests.** `TestFormerHostRefusesUpdateSeen`, which used to expect the 200.

**Later.** The form of the request is the same, but its session is not. The destination now takes `putPreferences` only from a session that created the copy
or called `importRepo`, or with `Mumble-Preferences-Time`. (The version header does not identify a move: the browser sends it with every change.) The standard sequence passes unchanged, and a tool that resumes in a new session imports first.
Test: `TestIncomingCopyAcceptsPreferencesOnlyFromTheMovingSession`.
