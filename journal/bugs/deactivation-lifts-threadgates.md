# A deactivation lifted the account's threadgates

**Found by** an independent, model-run test, as a lead that was then reproduced on separate processes.

**Symptom.** Once the author of a gated root was deactivated, the refused replies appeared below the allowed ones, and notified their authors.

**Cause.** A read looked for no gate of an inactive account. An inactive author of only the parent had no such effect, because the parent's links are read whatever its status.

**Fix.** The stored gate applies unless its account is deleted, with that account's own lists. It is not shown.

**Cost.** An inactive account's follows are in no index, so the replies that only they allow are hidden meanwhile, with `Mumble-Incomplete: records`.
A reply in such a thread needs one more cached record.

**Open, with no possible fix.** Hosts refuse the repository of an inactive account, so a view that starts later receives the same bytes with and without a gate.
Assuming one would hide every reply in every thread of such an account.

**Tests.** `TestThreadgateOfAnInactiveAuthorApplies`, `TestThreadIsIncompleteWhileItsGateNeedsTheFollowsOfAnInactiveAuthor`,
`TestKnownIssueThreadgateThatTheViewNeverReceivedDoesNotApply`.

A later change [treats such a gate as unknown](../decisions/exact-counts.md#unknown-gates), and replaced the expected failure.
