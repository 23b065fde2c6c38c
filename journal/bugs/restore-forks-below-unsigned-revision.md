# A restored host forked below a revision that a relay could not prove

**Found by** an independent, model-run [review of changed tests](../measurements/review-of-changed-tests.md).

**Symptom.** A host was restored. Its only relay, a standard or a just upgraded one, reported an account's later revision but retained none of
the later commits. The host logged a warning, and accepted writes on the backup's head.

**Cause.** Since [the fix for lying relays](lying-relay-in-recovery.md), only a seal, a signed head or a signed commit fenced an account.

**Fix.** After `mumble restore` the host knows by itself that its state is old, so it believes a configured relay's bare revision, also that of
a late relay, if the identity still names this host. A revision that comes with another host's signed commit does not count.

**Second fix.** A reboot on an old disk still forked. One seal, or one commit under a key that the host holds, now proves that the disk is old, if the
disk lacks it. No relay can forge either. The host stores that fact before it applies the proof, and then believes bare revisions as after a restore.

**Cost.** After a restore, or on a disk that really is old, a lying relay can hide accounts until their owners activate them.

**Limit.** The host still forks if the relay has no such proof for any account. No fix is possible there: its input is that of a current disk and a lying relay
(`TestUnsignedClaimOfARelayFencesNoAccount`), and refusing both would let a relay hide every account at any reboot.
It is a stated limit, which `TestOldDiskWithoutAnArchiveForksBelowAnUnsignedRevision` asserts. A signed counter in the directory, raised at each start, would expose a copy
that was made while the host was stopped. It would miss a copy of a running disk unless each commit waited for it, which is what the archive does. It was not built.

**Tests.** `TestDiskThatIsProvenOldDoesNotForkBelowAnUnsignedRevision`,
`TestRestoredHostDoesNotForkBelowAnUnsignedRevision`, `TestHostLostBeforeAnUpgradedRelayReachesItDoesNotFork`,
`TestUnsignedRevisionOfALateRelayFencesOnlyAHostedAccount`, `TestCommitAfterAGapInAStandardRelaysStreamPreventsAFork`.
