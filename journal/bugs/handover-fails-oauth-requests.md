# A handover of leadership failed OAuth requests and forms

**Found by** an independent, model-run test of the clients.

**Symptom.** While a leader shut down, token requests and sign-in pages got 503 at healthy members. A few other requests got 401 for a
new DPoP proof.

**Cause.** The OAuth endpoints copied `ErrNotLeader`, and the pages rendered it, so the request was not sent again. An attempt that
reached the same leader again found its own proof used.

**Fix.** Both return that error, and every such refusal releases the proof. A token request consumes its client assertion in the
command that changes the session, or after a refusal. In a separate command it would make the next attempt fail with `invalid_client`.

**Cost.** One more point read for a confidential client, and one command less.

**Tests.** `TestFormRunsOnTheNextLeaderAfterAHandover`, `TestRefreshSurvivesAHandover`,
`TestRequestThatIsSentAgainInOneTermKeepsItsProof`.
