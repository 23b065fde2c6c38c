# A deactivated account's OAuth export hid the 401 challenge

**Found by:** an independent, model-run test of access control.

**Symptom:** Once its DPoP nonce had ended, the owner's `getRepo` got `RepoDeactivated`, which no client retries.

**Cause:** `CheckReadable` passed on only `ExpiredToken`, the error of a password session.

**Fix:** It also passes on a challenge and a temporary failure.

**Cost:** None.

**Test:** `TestDeactivatedOwnerGetsTheNonceChallenge`.
