# A recovery after a failure in the step `create` made a deactivated account public

**Found by** following a lead of an independent, model-run test of the fixes of moves.

**Symptom.** The failed move had read the status, but the recovery activated the account.

**Cause.** The status was saved only at the end of the step, and a recovery that started over dropped it.

**Fix.** It is saved when it changes, and kept unless the account has moved elsewhere.

**Cost.** One more write of the state.

**Tests.** `TestRecoveryToAnotherHostKeepsTheAccountDeactivated` and `TestRecoveryAfterAFailedSignUpKeepsTheDeactivation`.
