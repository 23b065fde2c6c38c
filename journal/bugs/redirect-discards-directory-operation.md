# A 301 at the directory turned identity changes into false successes

**Found by:** an independent, model-run test of third-party software in front of Mumble.

**Symptom:** `account rotate-key` exited 0 without effect, and the host discarded the signing key that the DID document still named.

**Cause:** net/http repeats a POST as a GET after 301, 302 or 303. `GET /<did>` answers 200, which `Submit` took for an acceptance.

**Fix:** No client of `netclient` follows a redirect that changes the method. Independently, `Submit` succeeds only if the response's `ETag` names the
operation, as a Mumble directory's now does, or if the audit log then has it. The same check corrects the opposite error: a standard directory rejects
the repeat of an operation whose first response was lost, and that 400 was reported as "no effect".

**Cost:** One read of the audit log for each operation sent to a standard directory or to one of an earlier release.

**Test:** `TestRedirectNeverChangesTheMethod`, `TestSubmitReportsWhatTheLogHas`.
