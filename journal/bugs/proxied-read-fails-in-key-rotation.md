# A proxied read got 401 during a key rotation

**Found by** a model's reading of the code, and then shown on real processes: 2 of 6,890 timeline reads during 20 rotations.

**Symptom.** The host passed on the view's 401 `BadJwtSignature`, which an app can take for the end of its session.

**Cause.** The host signed the service token with the old key, and the view checked it after the directory had the new one.

**Fix.** After a 401, the host waits up to 2 s for a rotation in progress. If the key has changed, it sends the request again.

**Rejected.** Holding requests during a rotation misses those that are already on their way.

**Left.** A token that an app has obtained from `getServiceAuth` still ends with its key.

**Cost.** One read barrier for each 401 of a service.

**Test.** `TestProxiedRequestIsRepeatedAfterAConcurrentKeyRotation`.
