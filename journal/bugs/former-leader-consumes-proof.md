# A former leader consumed a new DPoP proof

**Found by** an independent, model-run test of [the fix for handovers](handover-fails-oauth-requests.md).

**Symptom.** In 24 pauses of a leader, 10 of 19,000 requests got `invalid_dpop_proof` for a new `jti`.

**Cause.** The resumed member started the handler, which forwarded the proof to the next leader. The handler then failed with
`ErrNotLeader` and released the proof only locally, so the next leader refused the repeated request.

**Fix.** A handler that must run on the leader records its proof locally, or fails with `ErrNotLeader` first.

**Cost.** Two allocations for each write with a proof.

**Tests.** `TestFormerLeaderDoesNotConsumeAProof`.
