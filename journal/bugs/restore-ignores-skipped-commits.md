# A restore ignored skipped commits above a relay's head

**Found by** an independent, model-run test of the fix for [a skipped backlog](relay-drops-a-skipped-backlog.md).

**Symptom.** An account wrote and then rotated its key while its relay was behind. The host was lost before the relay had the rotation's seal.
The restore recovered none of the 1,128 commits that the relay had kept, and reported no loss.

**Cause.** A host called `getRecoveryData` only for an account whose head was below the relay's or a seal's. Skipped commits move neither.

**Fix.** A relay's `getCommits` reports `skippedRev`, and the host reads the recovery data if that is above its head. An account that is fenced only for a
lost key is now compared with a late relay too; it had counted as one that has moved.

**Mistake.** The first version accepted such a frame under any key that the identity had named with this host. An owner can name their own key, send a
frame through another host, and so end a takedown at the next reboot. A frame above the relay's head and the seal now needs a key that the host holds.

**Rejected.** Treating that revision as a missing head. Any host can make a relay skip a frame of any account, and each reboot would then read the
relay's whole stream.

**Cost.** One seek at the relay for each compared account.

**Tests.** `TestRestoreRecoversSkippedCommitsAboveTheRelaysHead`, `TestSkippedCommitUnderTheOwnersKeyEndsNoTakedown`.
