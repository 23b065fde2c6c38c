# A second upgrade erased an account that was in use

**Found by** an independent, model-run test of the fixes of hosts.

**Symptom.** The rollback of an upgrade brought back a deleted account, and its owner posted. The next upgrade erased the account and those posts.

**Cause.** [The comparison at an upgrade](rollback-of-an-upgrade-ignores-seals.md) applied a deletion regardless of later commits.

**Fix.** A head from after the deletion and before the recovery keeps the account, and a new seal replaces the deletion at the relays.

**Cost.** Such an account must be deleted again. The deletion still prevails if the account is written while the recovery waits for a relay.

**Test.** `TestSecondUpgradeAppliesTheSealsThatARollbackIgnored`.
