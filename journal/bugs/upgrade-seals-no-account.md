# The upgrade from format 2 sealed no account

**Found by** an independent, model-run test of operator procedures.

**Symptom.** Restoring the backup from before the upgrade lost sign-ups, and undid deletions, takedowns and password resets that
preceded the upgrade.

**Cause.** An account got its first seal only at its next change.

**Fix.** The leader seals every account that has no seal, or has preferences, once the group has format 4 and no relay remains to be compared.

**Mistake.** The first fix left out the preferences of accounts with a seal of format 3, which a model-run test of the fix showed.

**Cost.** One `#account` event for each such account, once.

**Test.** `TestUpgradeSealsAccountsOfFormat2AndPreferences`.
