# An interrupted identity change was denied, or never ended

**Found by** independent, model-run tests of hosts, of recorded histories and of open leads.

**Symptom.** `updateHandle` answered "had no effect" after the directory had changed, and the host kept the old handle for good.
A rotation that the directory refused blocked the account's writes until the directory accepted it.

**Cause.** The handle was published before anything was stored. Errors of the last step were passed on as if it were the only
one. A pending key blocked writes, and could not be discarded, because its operation might still arrive.

**Fix.** The host stores a requested handle before it signs, and adopts it when the directory shows it. If another account has
taken it by then, the host publishes the old one again. A failed rotation is suspended if the directory still names the old key:
the new key is kept aside, writes resume, and the rotation completes if that key ever appears. After an effect, a failure of the
group is `OutcomeUnknown`, and one of the directory is a 503 that says that the change may still take effect.

**Rejected.** Adopting any published handle needs a DNS lookup in the task that fences departed accounts, which a slow domain
could then delay. Deriving keys from the host's secret would need no storage, but would adopt a rotation that a restore had lost.

**Mistake.** A later request to keep the old handle published nothing, so the delayed operation could still undo it. A model-run test
of the fix found that (`TestKeepingTheHandleCancelsADelayedChange`).

**Cost.** If a suspended rotation does arrive, commits of up to a second have the old key. Views reject those, and get their records
with the head that is signed again. While the directory cannot be read at all, a pending rotation still blocks writes.

**Tests.** `TestInterruptedHandleChangeConverges`, `TestRefusedKeyRotationBlocksNoWriteAndMayStillComplete`.
