# A backup with an app password dropped the birth date

**Found by** an independent, model-run test of the clients.

**Symptom.** A scheduled `account backup`, signed in with an app password, removed the birth date from `preferences.json`. The first fix kept the earlier list in another file, but a recovery still lacked the date.

**Cause.** The host withholds `personalDetailsPref` from such a session, and the command stored the filtered list as complete.

**Fix.** A `declaredAgePref` without `personalDetailsPref` shows that the date is withheld, so the stored item stays. If there is none, the command warns: that session cannot read it, which remains a known issue.

**No fix is possible for a first backup.** The session gets the same responses for any two birth dates in one age bracket, so no client can tell them apart. A host that gave the date to an app password would give it to every app,
which the reference PDS refuses too. Asking for the account's password defeats the purpose of a scheduled backup.

**Cost.** The backup keeps the date that it last read, even if the owner has changed it since.

**Test.** `TestBackupWithAnAppPasswordKeepsTheBirthDate`.
