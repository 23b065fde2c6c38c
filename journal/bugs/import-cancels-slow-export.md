# An import canceled every attempt at a large repository

**Found by** an independent, model-run stress test. The other view needed 14 s to start an export, and the account stayed at 503.

**Cause.** A view rebuilds the tree before it sends the header. The importer allowed the 10 s that it allows a host.

**Fix.** The views that offer an account share a minute for the header. That doubles after each has failed, up to 32 minutes. Sending the header early
would not help with views of earlier releases, and would turn the refusal for a taken-down record into an aborted response.

**Cost.** A view that hangs holds four accounts for that long. The others go to the next view after 20 s.

**Test.** `TestUnconfirmedAccountsAreRequestedUntilASourceConfirmsThem`, "exports start after minutes".
