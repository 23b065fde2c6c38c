# A continued recovery made a deactivated account public if its view had rebooted

**Found by** an independent, model-run review of the fixes of recoveries, with real processes.

**Symptom.** An account was deactivated after its backup, its host was lost, and a standard host refused the first recovery. The next run named a view that had rebooted meanwhile, and activated the account.

**Cause.** That view reported the unconfirmed account as `desynchronized`, which the command took for an active one that waits for the recovery.

**Fix.** The command reads `storedStatus`, and treats the answer as that of a view that has not rebooted.

**Cost.** None. A view of an earlier release does not send the field.

**Test.** `TestContinuedRecoveryKeepsADeactivationThatARebootedViewCannotConfirm`.
