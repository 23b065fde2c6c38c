# An edit and a maintenance page were reported as forgeries

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** Both gave "Verification failed".

**Cause.** Every difference from the signed record, and every unparsable response, counted as a forgery.

**Fix.** Another CID with another content is "Not the current version", with the signed text. One CID with two contents, or the reverse, stays a failure. Text, JSON or an empty body in place of a proof or a log is missing evidence.

**Cost.** A view that invents a text and a CID for an existing key gets the neutral verdict, as one that invents a key already did. A repository has no earlier versions that could tell the two apart.

**Test.** "an edit, a maintenance page and a deactivation are not reported as forgeries" in `test/browser/safety.test.js`.
