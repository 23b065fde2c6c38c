# A resumed move left a deactivated account public

**Found by** an independent, model-run test of the fixes of moves.

**Symptom.** The response of `activateAccount` from a host of format 3 was lost. The next run succeeded and left the account active. The browser did the same.

**Cause.** That host ignores `keepDeactivated`. The resumed move saw an activation, and skipped its `deactivateAccount`.

**Fix.** Both clients record the pending deactivation first, and complete it on a host without `migrationVersion`.

**Cost.** An owner who reactivates the account on such a host before resuming must do so again.

**Tests.** `TestResumedMoveDeactivatesOnlyIfTheHostIgnoredKeepDeactivated`, and in `test/browser`: "a resumed move deactivates the account on a host that ignored keepDeactivated".
