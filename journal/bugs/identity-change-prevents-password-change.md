# A session prevented a change of the password by changing the handle or key

**Found by** an independent, model-run test of [the fix for slow hashes](slow-hash-outlasts-reservation.md).

**Symptom.** While a session repeated `rotateSigningKey` or `updateHandle`, `changePassword` failed with 503 and the session stayed valid.
With a busy hasher, the account's writes also waited for 54 s. Release e71e2c6 did not have this bug.

**Cause.** Requests that take the account's lock emitted events without waiting for a reservation, so all 32 attempts were overtaken.

**Fix.** They wait for it before they take the lock. One that finds a reservation after it has the lock is sent again.
The next independent test found the same with repeated sign-outs, each of which issues a seal. `EndSession` now waits too.

**Rejected.** Waiting with the lock held blocks a reserving request that needs the lock.

**Cost.** These requests now wait as writes do, and one that is sent again counts twice toward the limit on identity changes. In the case above, the change takes
7.1 s and the slowest write 1.6 s. Of 24 concurrent changes of one handle, 7 got 429 instead of 1, in one run each.

**Tests.** "owner beside rotations" and "owner beside sign-outs" in `TestContinuousChangesDoNotPreventASlowPasswordChange`.
