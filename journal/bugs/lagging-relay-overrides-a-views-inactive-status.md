# A lagging relay made a restored host ignore its view's inactive status

**Found by** an independent, model-run test of [an earlier fix](restore-from-a-view-publishes-a-hidden-account.md), with real processes.

**Symptom.** An account was deactivated or taken down after the backups of its host and relay. Both were restored. The view reported the status, but the host served the account to everybody, and then so did the view.

**Cause.** The host ignored the view's status if any relay had read its stream as far as the backup. Such a relay can still be behind the view.

**Fix.** The view's status counts whatever the relays have read, as one relay's does beside another's. A view reports no date for it, so the host cannot tell which is later, and hiding an account is the error that can be undone.

**Cost.** After a restore from a backup file or an old disk, an account is hidden again if the view has missed its reactivation, and it has no later commit. Its owner or the operator must repeat the reactivation.

**Test.** `TestRestoreKeepsAnAccountHiddenWhoseStatusALaggingRelayLacks`.
