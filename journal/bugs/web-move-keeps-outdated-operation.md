# A browser repeated a move that had been completed and reversed

**Found by** following a lead of an independent, model-run test of the clients.

**Symptom.** Another device completed the browser's signed move, and later returned the account. "Move my account" then failed each time
with a message about a signing key. No data was lost.

**Cause.** The browser dropped its operation only after `InvalidMove`, but the new host first refuses the former key.

**Fix.** It also drops an operation whose key the new host no longer offers, and asks for a new signature.

**Cost.** One request after that refusal.

**Test.** In `test/browser`: "a browser whose move was completed and reversed elsewhere moves again".
