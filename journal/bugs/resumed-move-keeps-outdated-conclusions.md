# A resumed move or recovery kept conclusions that no longer held

**Found by** a model-run reading of every step for the mistake of [an interim operation](../decisions/what-a-resumed-recovery-trusts.md), and two leads of an independent, model-run test of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A recovery to a former host that continued with a newer backup left out its preferences and drafts, without a warning. | The first run had found that the host's were later than its own backup's. | That holds only until another commit is imported. The replaced preferences are saved. | `TestContinuedRecoveryMovesThePreferencesOfANewerBackup` |
| A run right after a kill said that the password was wrong. | The killed run's sign-up completed between the sign-in and the check for the account. | If the account appears in between, the command signs in again. | `TestMoveSignsInToAnAccountWhoseSignUpCompletesDuringTheRun` |
| A return with the session of an app password failed in `copy` with a missing scope, and advised to repeat the command. | A return needs no service token, which otherwise refuses that session at the start. | The first step checks the session, and says how to sign in. Moving without what it cannot read would lose uploads and the birth date. | `TestMoveWithAnAppPasswordFailsBeforeItChangesAnything` |

**Cost.** Three more requests in the step `create`.
