# A restored host waited for a dead relay without a reason

**Found by** an independent, model-run review of the documented limits.

**Symptom.** A host that was restored from its archive answered nothing until every `--relay` had responded, although the archive had every acknowledged commit.

**Cause.** The recovery did not know the mode in which the lost disk had run.

**Fix.** Each term stores whether it waits for the archive. If the restored state and the present flags both say so, a silent relay gets 10 s, and is compared when it returns.

**Cost.** A commit that was published but never acknowledged is dropped if its account writes before that relay returns.

**Tests.** `TestRestoreWaitsForADeadRelayOnlyIfThatCanHaveAcknowledgedCommits`.
