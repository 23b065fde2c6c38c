# A write waited for eight retries of a failed key rotation

**Found by** an independent, model-run test of [an earlier fix](rotation-serializes-deletes.md), which caused it.

**Symptom.** While the directory stalled during a key rotation, the account's writes got no response for over 150 s.

**Cause.** A write waited for the account's lock up to eight times, and each retry of the rotation held it for the directory's timeouts.

**Fix.** A write that finds a pending key while it holds the lock does not wait again, because that rotation has failed. With only that
change, one write of six still took 146 s, so all waits of a write now also share a timeout of 20 s.

**Cost.** Such a write gets 503 even if the next retry would succeed. So does a write behind a rotation that takes over 20 s.

**Tests.** `TestWriteWaitsOnceForAFailedKeyRotation`, `TestWriteTimesOutBehindAStalledKeyRotation`.
