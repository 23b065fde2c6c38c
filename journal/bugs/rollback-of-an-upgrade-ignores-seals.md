# The rollback of an upgrade lost sign-ups, deletions and password changes

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The previous release restored the backup from before an upgrade, and was ready without those changes. A second upgrade recovered none.

**Cause.** That release skips a seal of format 4. An upgrade is a plain restart, so it compared nothing.

**Fix.** Before an upgrade renews any seal, the host reads those of each relay that responds. If it lacks one, it compares itself with its relays as after
`--recovery-timeout`.

**Cost.** An upgrade lists each relay's seals once.

**Limits.** The released binary cannot change, so it serves without those changes, as the manual now says. An account that it changes keeps that
state. Nothing is recovered if no relay responds at the upgrade, or if the upgraded host had itself been restored.

**Test.** `TestSecondUpgradeAppliesTheSealsThatARollbackIgnored`.
It sometimes failed, because its stand-in for the earlier release had no relay. That took the relay's cursor for a loss and signed every head again, which
superseded a deletion. Neither release does so. The stand-in now has the relay, without its seals.
