# A continued recovery ignored a view that it had never read

**Found by** an independent, model-run test of the clients.

**Symptom.** After a refused recovery, `--from-backup OLD --from-view VIEW` exited with 0 without asking the view, which had later posts. `--from-view` alone accepted only the interim key.

**Cause.** Once the identity had changed, the command skipped all views, on the assumption that an earlier run had read them.

**Fix.** It skips only the views in the saved options. It verifies an export with the keys that only the unfinished recovery has replaced. A view that withholds the account
fails the command if it has a later revision, which the message names. See [the rule](../decisions/what-a-resumed-recovery-trusts.md).

**What remains.** A view that has seen the interim key serves no export, so its later posts are reported and cannot be downloaded. The first run had already chosen to give them up.

**Cost.** None for a run that names no new view.

**Tests.** `TestContinuedRecoveryReadsANewlyNamedView`, `TestContinuedRecoveryFailsOnlyIfAWithholdingViewHasALaterRevision`.
