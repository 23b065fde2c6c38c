# A replay showed an account that its host no longer had

Partly superseded by [new-accounts-wait-for-their-host.md](../decisions/new-accounts-wait-for-their-host.md).

**Found by** an independent, model-run test of identities. It was a gap in [lost-account-stays-visible.md](lost-account-stays-visible.md).

**Symptom.** A host had lost or deleted an account before a view first listed it. When a relay replayed that account's first commits, the
view showed it: for good if the view had restarted, and on a standard host until the next sweep.

**Cause.** A first commit that is older than the last complete listing needs its host's confirmation. The time of that listing was only
in memory, and a sweep did not set it.

**Fix.** Both set it, and it is stored in the checkpoint. A sweep does so at its end, so that the streams can first deliver its new accounts.

The same test then had a relay publish the first commit of a new identity whose host never had it. Nothing ever asked that host. A new
account that the next listing lacks is now checked, which hid it after 3.8 s. Asking before every first commit would cost each view a
request per sign-up, and make new accounts depend on their host. That was tried later. It passed the known issue's test, but
an undamaged new account with several commits was exported and skipped its revisions, and no account of an unreachable host was shown. It was dropped.

The accounts that waited for a listing were at first only in memory, so a restart or failover in those seconds left one visible for good.
Each is now a checkpoint key, which is stored no later than its first commit, and deleted after its listing or its repair marker.

**Limits.** Such an account, whose own key has signed the commit, is shown until then.
A sweep's time is stored every 10 minutes, so that idle hosts cause few writes. After a restart, an account that was created
and deleted within those minutes, and never stored, can be shown until the first sweep ends.

**Cost.** One checkpoint key per host, and a short-lived one per sign-up. A new account of a standard host whose clock is behind may be fetched.

**Tests.** `TestReplayDoesNotShowAnAccountThatAnEarlierListingOmitted`, `TestAccountThatItsHostNeverListsIsHidden`,
`TestAccountThatItsHostNeverHadIsHiddenAfterARestart`.
`TestKnownIssueAccountThatItsHostNeverHadIsShown` is expected to fail.
