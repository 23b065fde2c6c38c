# A session prevented a change of the password while hashing was slow

**Found by** an independent, model-run test of [the fix for overtaken requests](fifth-attempt-undoes-later-write.md), which caused it.

**Symptom.** Beside 50 concurrent sign-ins, a session changed its preferences twice a second. `changePassword` and `updateAccountPassword`
then failed with 503, so the session stayed valid.

**Cause.** A reservation of the account expired after 1 s, while the request waited for the hasher. All 32 attempts were overtaken.

**Fix.** The reservation is extended during each slow step before a revocation: hashing a new password, verifying one (also for a form),
and reading the directory for an owner's token.

**Rejected.** Extending it for the whole attempt blocks a request that needs a lock whose holder waits for the reservation.

**Cost.** The account's other writes wait for those steps, at most 30 s each. In the case above, the change takes four attempts and 15 s.
A wait for the account's lock or for a `did:web` document [now extends it too](lock-wait-outlasts-reservation.md).

**Tests.** `TestContinuousChangesDoNotPreventASlowPasswordChange`, `TestContinuousChangesDoNotStarveARequestWithAnOwnerToken`.
