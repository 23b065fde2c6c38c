# A restored host forks below a revision that a relay cannot prove

**Found by** an independent, model-run [review of changed tests](review-of-changed-tests.md).

**Symptom.** A host is restored. Its only relay is a standard one, which reports an account's later revision but retains none of
the later commits. The host logs a warning, and accepts writes on the backup's head. It used to refuse them.

**Cause.** Since [the fix for lying relays](lying-relay-in-recovery.md), only a seal, a signed head or a signed commit fences an account.

**Open.** The host gets the same input from a relay that lies. Obeying it would let one relay hide every account, so no fix was attempted.

**Tests.** `TestCommitAfterAGapInAStandardRelaysStreamPreventsAFork` shows that one retained commit is enough. Expected to fail:
`TestKnownIssueRestoredHostForksBelowAnUnsignedRevision`.
