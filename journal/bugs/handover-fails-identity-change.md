# A handover of leadership failed a change of handle

**Found by** an independent, model-run test of rolling restarts.

**Symptom.** `updateHandle` got 502 `OutcomeUnknown` when its leader was stopped with SIGTERM. So did `rotateSigningKey`.

**Cause.** These operations have a command before and after the directory's request, and the leader handed over between them.

**Fix.** The leader first waits for the identity operations in progress. New ones wait for the next leader.

**Rejected.** Repeating the request on the next leader can end in an error that says that it had no effect.

**Cost.** A handover starts up to 2 s later. An operation that lasts longer still gets `OutcomeUnknown`, and the next leader completes it.

**Test.** `TestHandoverWaitsForAnIdentityChangeInProgress`.
