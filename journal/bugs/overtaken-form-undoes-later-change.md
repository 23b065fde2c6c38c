# An abandoned form undid a later change

**Found by** the developer of [the earlier fix](abandoned-request-undoes-account-change.md), who left it as a known issue.

**Symptom.** A form of the account page was delayed inside the host, and then replaced an email address that was set later.

**Cause.** The check of overtaken requests was in the XRPC handlers, which the page does not call. It also preceded the wait for the
password hash and the account's mutex.

**Fix.** The functions that both share check inside the change: email address, password, app passwords, authorizations and deletion.
A page returns that refusal to the forwarder instead of rendering it. The record for double clicks drops a failed submission at once,
so that it holds the attempt that succeeds.

**Cost.** A repeated attempt hashes its passwords again. The page's own forms carry a token, so it does not count as a sign-in.

**Tests.** `TestOvertakenFormDoesNotUndoALaterChange`, `TestEachOvertakenFormSucceedsAfterAnotherCheckOfItsClient`.
