# Deletes that met a key rotation were committed one at a time

**Found by** an independent, model-run check of a record of requests.

**Symptom.** At 100 deletes per second, a rotation of 1.2 s made some take 8.6 s.

**Cause.** A write waited for the rotation by taking the account's lock, and kept it while its commit lingered for 250 ms.

**Fix.** It releases the lock first, and waits again if another rotation has begun.

**Cost.** A write that meets nine rotations in a row gets 503.

**Tests.** `TestDeletesThatWaitedForAKeyRotationShareCommits`.
