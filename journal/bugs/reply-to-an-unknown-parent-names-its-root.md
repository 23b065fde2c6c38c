# A reply to a parent that the view never received chooses its own root

**Found by** an independent, model-run test of the clients, as a lead that was then reproduced on separate processes.

**Symptom.** A refused reply named another root than its parent's. The parent's author was deactivated. A view that started later gave the reply's
feed item a `reply`, and the earlier view did not. They agreed for a reply with the true root, before the deactivation, and after the reactivation.

**Cause.** The gate is that of the parent's thread. Without the parent, a view has only the root that the reply names.

**No fix is possible in the later view.** Hosts refuse the repository of an inactive account, so it receives the same bytes whichever thread the parent is in.
The views would agree if the earlier one forgot the parent, but a deactivation would then [lift the gate](deactivation-lifts-threadgates.md) there too.

**Test.** `TestKnownIssueReplyToAParentThatTheViewNeverReceivedCanNameAnotherRoot`.

A later change [treats such a gate as unknown](../decisions/exact-counts.md#unknown-gates), and replaced the expected failure.
