# Requests to a member carried the public URL's Host header

**Found by:** an independent, model-run test of third-party software in front of Mumble.

**Symptom:** Behind name-based proxies, sign-ups failed with the default site's 404. Where that site answered an empty 200, sign-ups were acknowledged
and never registered.

**Cause:** `redirectToMember` replaced the URL but kept `Request.Host`. `plc.Client.Submit` took any 200 for an acceptance.

**Fix:** The header names the member. `Submit` also demands evidence, as described in `redirect-discards-directory-operation.md`.

**Cost:** A member's proxy must accept the member's own name, as it already had to for replication.

**Test:** `TestRequestNamesTheMemberInHost`, `TestSubmitReportsWhatTheLogHas`.
