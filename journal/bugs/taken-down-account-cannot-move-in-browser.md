# An account that was taken down could not move in the browser

**Found by** an independent, model-run test of the clients.

**Symptom.** The first step of the move failed with the advice to move the account.

**Cause.** The host refused `checkAccountStatus` and `getRecommendedDidCredentials`, which the browser calls at the old host.

**Fix.** Both are allowed during a takedown. `activateAccount` stays refused, so such an account can abandon a move only until it is
signed, and the page says so.

**Cost.** It caused [another bug](taken-down-abort-leaves-fence.md) if the response to the signature was lost.

**Tests.** The two "an account that is taken down …" in `TestWebClient`.
