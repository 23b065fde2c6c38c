# A leaked session could use another host's rotation key

**Found by:** reading the code, in a model-run review of access control; then shown by the test below.

**Symptom:** A session created the account on a second host, with a password of its own choice. If that host's key was a rotation key of the identity,
as an owner can leave it after a move, that password got any operation signed.

**Cause:** `signPlcOperation` accepted the password of an account that had never been active on that host.

**Fix:** For such an account, while its identity names another host, only a rotation key's token confirms `signPlcOperation`.

**Cost:** None for a move, which signs at the current host. A session can still create that inert copy first, as the protocol allows; the owner
deletes it with a rotation key's token, or the operator does.

**Test:** `TestAccountThatALeakedSessionCreatesCannotUseTheHostsRotationKey`.
