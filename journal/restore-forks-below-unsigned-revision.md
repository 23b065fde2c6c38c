# A restored host forked below a revision that a relay could not prove

**Found by** an independent, model-run [review of changed tests](review-of-changed-tests.md).

**Symptom.** A host was restored. Its only relay, a standard or a just upgraded one, reported an account's later revision but retained none of
the later commits. The host logged a warning, and accepted writes on the backup's head.

**Cause.** Since [the fix for lying relays](lying-relay-in-recovery.md), only a seal, a signed head or a signed commit fenced an account.

**Fix.** After `mumble restore` the host knows by itself that its state is old, so it believes a configured relay's bare revision, also that of
a late relay, if the identity still names this host. A revision that comes with another host's signed commit does not count.

**Cost.** After a restore, a lying relay can hide accounts until their owners activate them.

**Open.** A reboot with an old disk still forks. Its input is that of a current disk and a lying relay
(`TestUnsignedClaimOfARelayFencesNoAccount`), and refusing both would let a relay hide every account at any reboot.
`TestKnownIssueOldDiskForksBelowAnUnsignedRevision` is expected to fail.

**Tests.** `TestRestoredHostDoesNotForkBelowAnUnsignedRevision`, `TestHostLostBeforeAnUpgradedRelayReachesItDoesNotFork`,
`TestUnsignedRevisionOfALateRelayFencesOnlyAHostedAccount`, `TestCommitAfterAGapInAStandardRelaysStreamPreventsAFork`.
