# A request in progress outlived a password change

**Found by:** an independent, model-run test of access control.

**Symptom:** A request whose body arrived after the owner had changed the password still ran with the revoked session and the old password. It created
an app password, or got an operation that replaced every rotation key.

**Cause:** The session was checked once, at the request's head, and handlers used the account as it was then. The client decides how long the body, or
the wait for the account's lock, takes.

**Fix:** `CheckStillAuthorized` runs inside the change that takes effect: in `UpdateAsOwner`, in the committer for each record write, at the end of an
upload or import, and after the account's lock. It checks the session against the state on which the command is conditional; for the account page it
checks the password hash. `CheckOwner` verifies the current password, and its `Confirmation` is checked again in the command.

**Rejected or failed:** Requiring an unchanged `Account.Version` would fail writes at every refresh of any session.

A later test found that the first fix had missed `updateHandle`, proxied procedures and `createReport`, which read their bodies after the check. They
now read them first.

**Cost:** One comparison of `Account.Version` for a write. The token is decoded again only if the account has changed.

**Test:** `TestRequestDoesNotOutliveItsSession`, `TestProxiedCallAndReportDoNotOutliveTheirSession`, `TestWithheldBodyHoldsNoLock`.
