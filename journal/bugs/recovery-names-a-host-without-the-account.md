# A recovery named a host that lacked the account

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** After a recovery to a host whose old copy had been erased, relays and Jetstream announced the account as deleted. Any refusal of `createAccount`, such as for an invite code, also left the identity at a host without the account.

**Cause.** `createAccount` needs a token of the identity's signing key. So the recovery first published an interim key together with the new host, which then answered for the account with its tombstone.

**Fix.** A Mumble host also accepts a token of a rotation key that could publish such an operation now, which gives its holder no new power. The recovery creates the account first, and publishes the interim key right afterwards, so the old host is revoked as early as before. A standard host still needs the interim key first; the command now requires `--email` before it starts there.

**Second fix.** That host checks only the key, as it does in an ordinary move. So the operation with the interim key now keeps the old host, and the new one is named when it has the data. After a refusal, no host is asked for an account that it has never had.
The old host's key stays revoked, so the recovery can only be completed, there or at another host. Publishing that key again was rejected, because the owner may be fleeing that host.

**Rejected.** A trial call with an invalid token: the host would have to check the email address before the signature, which tells a stranger whose address it is. Reporting an erased copy as not found: views announce that as a deletion too, 20 s later.

**Cost.** A `createAccount` with a wrong signature reads the audit log once more.

**Tests.** `TestRefusedRecoveryNamesNoHostThatLacksTheAccount`, `TestRecoveryChangesTheIdentityOnlyOnceTheNewHostHasTheAccount`, `TestRotationKeyCreatesAnIncomingAccountOnlyWhileItCanMoveIt`. `TestAbortFailsAfterARecoveryHasChangedTheDirectory` needs the old order, and now gets it from a host that refuses the first token.
