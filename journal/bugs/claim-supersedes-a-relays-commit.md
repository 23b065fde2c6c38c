# Any client could make a host give up a relay's commit

**Found by** an independent, model-run review of the documented limits.

**Symptom.** A host had booted on an old disk, and its relay was down. After one unsigned claim of a revision, it signed above the acknowledged commit that the relay would have returned.

**Cause.** An unreachable relay got 15 s, whether or not the operator had given it up.

**Fix.** While a configured relay may have acknowledged commits, the host signs above nothing. Removing its `--relay` ends the wait. With archived commits the 15 s remain, since nothing acknowledged is at stake.

**Cost.** With `async`, a view keeps a lost commit until that relay returns or is removed, the account writes, or a week has passed.

**Tests.** `TestClaimDoesNotSupersedeTheCommitOfAConfiguredRelay`.
