# A recovery took a lagging view's revision

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** Of two named views, the current one refused its export because of one taken-down record. The command silently recovered the other's older revision.

**Cause.** Every status 400 counted as "this view has nothing".

**Fix.** After a refusal the command reads that view's head, and fails if it is above the best copy. A view that has the same revision as deactivated keeps the account deactivated.

**Tests.** `TestRecoveryFailsIfAViewRefusesALaterRevision`.
