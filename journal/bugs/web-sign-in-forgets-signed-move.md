# A second sign-in at the new host forgot a signed move

**Found by** an independent, model-run test of the clients.

**Symptom.** A taken-down account was told that it stays on its host, which had signed a move and refused its writes after the
reinstatement.

**Cause.** Only the browser's session at the new host recorded the requests for a signature, and a sign-in in another tab replaced it.

**Fix.** `checkAccountStatus` reports `hasSignedMove`, which also covers a sign-out and another browser. A new session keeps the record,
which covers a request that is still delayed, and hosts of earlier releases.

**Cost.** One more field.

**Tests.** In `test/browser`: "an account that is taken down cannot abandon a signed move of which the browser has no record", "a second
sign-in at the new host keeps the record of a delayed request for a signature".
