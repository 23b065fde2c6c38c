# A restored host could not take a commit from a view that had rebooted

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** Only the view had a post. After its reboot it exported nothing until the host confirmed the account, and the host fenced the account because it got no export.

**Cause.** Each waited for the other. The host needs no confirmation, since it checks its own signature.

**Fix.** An unconfirmed head has its signed block, and the view exports that copy for a service token that the account's key has issued to the account itself. Nobody else gets it, because the account may have deleted it since.

**Cost.** One signature check for such an export. A host of 2ed7ce04 now waits a minute for that view, and then fences the account as before.

**Tests.** `TestRestoreTakesACommitFromAViewThatAwaitsItsConfirmation`.
