# A relay could mark a request as executed

**Found by** an independent, model-run review of the documented limits.

**Symptom.** A relay added the digest of a predicted request to a frame that a restored host replayed. The host acknowledged that request without an effect.

**Cause.** No signature covers the field `requests`.

**Fix.** The field ends with an HMAC of the commit and the digests, under the host's rotation key. For an own frame without a valid one, the host refuses the requests that may be that old,
as after an export. The frames that a move adopts from another host are still trusted, since only that host has the key.

**Cost.** 16 bytes and one HMAC in each commit that has a request ID.

**Tests.** `TestRelayCannotMarkARequestAsExecuted`.
