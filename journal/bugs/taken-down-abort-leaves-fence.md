# The browser reported that a signed move of a taken-down account was canceled

**Found by** an independent, model-run test of [an earlier fix](taken-down-account-cannot-move-in-browser.md), which caused it.

**Symptom.** After a lost response to `signPlcOperation` and a takedown, "Stay on the current host" reported success. After the
reinstatement, every write got `AccountMigrated`.

**Cause.** The browser ignored the refusal of `activateAccount` unless it had stored the signed operation.

**Fix.** It records the request for the signature before sending it. After that, it reports the refusal and keeps the move.

A further independent, model-run test found that one wrong code then kept a taken-down account from abandoning its move. The browser now forgets a
request that got `InvalidToken`, if the account's migration version is unchanged. The error alone is no proof, because a request can be sent twice.
The first version restored a flag, and so also forgot another tab's request; it counts them now.

**Cost.** One or two more requests for the account's status. A browser does not know of a request from another device.

**Tests.** "an account that is taken down cannot abandon a move whose signature was lost", "… lost in another tab" and "… abandons a move after a wrong code" in `TestWebClient`.
