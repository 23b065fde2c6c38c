# A slow store passed for an outage of the directory

**Found by** the full test suite with the race detector, on a loaded machine. `TestBacklogBeyondTheMemoryBudgetDelaysOnlyItsAccount` waited 4 minutes for one account's commit behind another account's backlog.

**Cause.** e45ecd77 treated each commit that was over 2 s old, and from before the last suspension, as part of a catch-up, which is background work. A view also counts as suspended while its store takes over 2 s
for the periodic barrier's identities. So a slow store made every late commit wait with the bulk work. My first guess was the new accounting of the spool.

**Fix.** The rule is removed. It had no test, and its gain was measured only together with another change. Using the time of the last barrier instead would not help, because a blocked store also stops the periodic barriers.

**Cost.** More of an outage's commits can earn live credit again, which delays reads in [a catch-up](../decisions/catch-up-speed.md).

**Test.** 80 copies of that test at once, with the race detector and 20 s each: 5 passed with the rule, 80 without it, and 79 before this release's speed work.
The remaining failures probably came from the rule for catch-ups, which also reads a commit's age. That test now freezes the engine's wall clock.
`TestLateCommitPassesABacklogWhileTheStoreIsSlow` has the late commit in virtual time, and fails with the removed rule.
