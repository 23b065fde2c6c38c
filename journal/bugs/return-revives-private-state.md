# A return to a former host revived old mutes, bookmarks and drafts

**Found by** an independent, model-run check of a record against the promises.

**Symptom.** An account that had no private state on its second host got back what it had left on the first.

**Cause.** `putPreferences` kept each stored item that the request lacked, also in a move.

**Fix.** While an account arrives from another host, the request replaces all preferences.

**Cost.** A partial list that an app sends to the destination after the last copy, and before the activation, now removes private state too.

**Test.** `TestReturnDoesNotRevivePrivateStateThatTheMovedPreferencesLack`.
