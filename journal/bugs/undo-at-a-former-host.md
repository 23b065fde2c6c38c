# An undo succeeded at a former host

**Found by** an independent, model-run test of clients.

**Symptom.** After another device had moved the account and followed somebody, `mumble follow --undo` printed "Not following", and the follow stayed. e71e2c6 failed instead.

**Cause.** After any error of the view, the client searches its host's copy. A former host serves its outdated one, and without a match there is no write to refuse.

**Fix.** If the view failed and nothing was deleted, the client asks `checkAccountStatus` whether the identity names that host. At a standard host, the view's `BadJwtSignature` decides.

**Cost.** One request in that case. A former standard host is not recognized while the view is down.

**Test.** `TestUndoFailsAtAFormerHost`.
