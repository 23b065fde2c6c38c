# A restored host made an account public that only its view knew to be hidden

**Found by** an independent, model-run review of the fixes of restores, with real processes.

**Symptom.** After a backup, an account posted, and was then deactivated or taken down. The host and its relay lost their disks. The restored host took the post from its view and served the account to everybody,
and so did the view. Before [the host could take such a commit](restore-skips-what-the-view-hides.md), it fenced the account. Without a later commit, and after a deletion, the account had always become public.

**Cause.** Only a relay's status was applied.

**Fix.** The host applies the view's inactive status before it imports a later revision. At the stored revision, and for a deletion, it does so if its state can lack a status, [whatever its relays report](lagging-relay-overrides-a-views-inactive-status.md).
The view's own takedown of an active account does not count. A view that has rebooted reports the status as `storedStatus`, beside `desynchronized`.

**Cost.** If the view lags behind the backup, a reactivated account is hidden again.

**Test.** `TestRestoreKeepsAnAccountHiddenThatOnlyTheViewReportsAsInactive`.
