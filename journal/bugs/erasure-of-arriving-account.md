# The hourly pass erased accounts that had not left

**Found by** an independent, model-run test of hosts.

**Symptom.** An imported account was erased at once if its owner had signed out. So was one that was moving back. After
`--public-url` changed, the host erased the only copy, having confirmed a "newer copy" at itself.

**Cause.** The age of an incoming move was that of its newest session, so no session meant infinitely old. A new account on a former
host looked like the one that had left. "This host" was only a URL.

**Fix.** The 30 days also count from the account's last change, which its seal dates; a state without either date is kept. An
account with only a placeholder head is arriving. A sign-in after a departure postpones the erasure by a day. An identity that
names one of the account's keys names this host, whatever its URL.

**Cost.** A former host keeps a copy for up to a day after each sign-in to it.

**Tests.** `TestSignOutDoesNotEraseAnIncomingAccount`, `TestReturningAccountIsNotErased`, `TestChangedPublicURLErasesNoAccount`.
