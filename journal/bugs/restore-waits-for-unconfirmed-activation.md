# A restore never ended after an activation that the relay had not confirmed

**Found by** an independent, model-run test of the operator's tools, with random faults under load.

**Symptom.** A host was lost just after one account's activation or reinstatement. After the restore, every account got 503.

**Cause.** The relay had the activation's seal, and kept the earlier status until the host confirmed the new one. The host took
that status for proof of a missing seal, and answered no relay until it had one.

**Fix.** With an inactive head, a relay returns `sealedAt`: the time of its latest seal, unless it has yet to copy one since the
status changed. A host that has that seal knows the status to be the older of the two.

**Rejected.** Marking the seal of an activation would also excuse a later deactivation whose seal is missing.

**Mistake.** The first fix still waited if the relay had not copied the deactivation's seal either, as a model-run test showed. The host now
sends `sealedAt` with the status, and the relay remembers up to 1,024 of those for each host.

**Third fix.** A restart of the relay forgot those times. It now stores each in the batch that stores the status.

**Fourth fix.** A status that an earlier release has stored is older than the upgrade, so the relay now returns that time for it. If its clock was then behind the host's,
an activation just before the deactivation can excuse a missing seal.

**Cost.** A field of `getHeads` and `getCommits`, and a row in the relay for each inactive account. A host still waits, until `--recovery-timeout`,
if the activation precedes the relay's upgrade too, so relays are upgraded first. Without the time, the host cannot tell this state from a withheld deactivation.
`TestKnownIssueRestoreWaitsForASealWhoseTimeAnEarlierRelayLacks` shows that.

**Tests.** `TestRestoreAcceptsAnActivationAfterTheUpgradeOfItsRelay`, `TestRestartedRelayRemembersTheSealTimeOfAStatus`, `TestRestoredHostAcceptsAnActivationThatItsRelayHasNotConfirmed`,
`TestRestoredHostAcceptsAnActivationAfterADeactivationWhoseSealWasOnlyStreamed`.
