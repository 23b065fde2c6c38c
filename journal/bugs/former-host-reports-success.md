# A former host reported changes of its old copy as the account's

**Found by:** an independent, model-run test of the web client.

**Symptom:** After a move, changing or resetting the password, or deleting the account, on the old host's pages reported success, and the real account
was unchanged.

**Cause:** The pages did not say that the account had left.

**Fix:** The account page, the reset page and every emailed code name the new host. `changePassword` and `updateEmail`, which cannot show a notice,
refuse with `AccountMigrated`. The page still offers both, because the old password can undo a move for 72 hours and is needed to return.

**Cost:** `deactivateAccount`, `updateHandle`, `resetPassword` and `deleteAccount` still act on the old copy, since the standard steps of a move, of a
return and of cleaning up consist of them.

**Test:** `TestFormerHostSaysWhereTheAccountIs`.
