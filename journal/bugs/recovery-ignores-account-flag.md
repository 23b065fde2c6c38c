# A recovery rolled back an account that its user had not named

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** `migrate --account bob --from-backup alice-backup` moved alice, lost her later posts, and exited with 0.

**Cause.** The backup selected the account, and nothing compared it with `--account`. With `--from-view`, the view's word resolved a handle.

**Fix.** One function accepts the DID from a backup, an export or a view only if `--account` names it, by the stored accounts or by the directory's handle.

**Tests.** `TestRecoveryActsOnlyOnTheNamedAccount`.
