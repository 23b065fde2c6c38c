# A late relay's cursor counted as a loss

**Found by** an independent, model-run test of the recovery fixes.

**Symptom.** After a restore with `--recovery-timeout`, the host logged that acknowledged writes may be lost and signed every head again, although
the late relay returned everything. After a second restore, `activateAccount` of an inactive account gave `RepoBehind`.

**Cause.** The comparison with a late relay did not narrow the unreturned seqs. And no relay receives an inactive account's new head, which its next seal names.

**Fix.** Until every relay is compared, the host stores only the highest such cursor. Each comparison removes the seqs that its relay had. An
inactive account is signed at its activation.

**Mistake.** The relay's `seq` does not say what it had: it may be that of a new event. The cursor of its latest subscription failed too, because
`FutureCursor` resets it. It now reports its highest cursor, as `subscribedSeq`.

**Cost.** The error is logged only once every relay is compared or removed. Until then, each higher cursor costs a replicated write. The needless
error and signatures remain if the relay is of an earlier release, has unstored events at the comparison, or has restarted or resubscribed
from a new event before it.

**Tests.** `TestCursorOfALateRelayIsNoEvidenceOfLostCommits`, `TestCursorAboveThatOfALateRelayIsEvidenceOfLostCommits`,
`TestInactiveHeadSupersedesLostCommitsOnlyAtItsActivation`.
