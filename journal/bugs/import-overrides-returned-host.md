# An import overrode the host that had returned

**Found by** an independent, model-run test of ingestion. The host returned while a named view was sending an older export. The view showed a deleted post, and reported the account as synchronized.

**Cause.** The check that the host's listing caused went to the named view, whose older head ended the repair. The audit's cursor had passed the commit by then.

**Fix.** A listing takes the repair back from the view. If a view supplies an account of a host that answers, a check with that host follows.

**Cost.** None.

**Test.** `TestUnconfirmedAccountsAreRequestedUntilASourceConfirmsThem`, "host returns during the import".
