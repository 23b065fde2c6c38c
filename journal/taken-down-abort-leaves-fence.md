# The browser reported that a signed move of a taken-down account was canceled

**Found by** an independent, model-run test of [an earlier fix](taken-down-account-cannot-move-in-browser.md), which caused it.

**Symptom.** After a lost response to `signPlcOperation` and a takedown, "Stay on the current host" reported success. After the
reinstatement, every write got `AccountMigrated`.

**Cause.** The browser ignored the refusal of `activateAccount` unless it had stored the signed operation.

**Fix.** It records the request for the signature before sending it. After that, it reports the refusal and keeps the move.

**Cost.** A taken-down account also cannot abandon a move after a refused request, such as one with a wrong code. A browser does not
know of a request from another device.

**Tests.** "an account that is taken down cannot abandon a move whose signature was lost" in `TestWebClient`.
