# A sign-up with an existing handle and its password signed in

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** The user got the existing account, without a notice.

**Cause.** To tolerate a double click, the form accepted any account with that handle and password.

**Fix.** It accepts only an account that was created after the authorization request. A host whose data format has no time of a sign-up yet keeps the earlier rule until its upgrade ends.

**Cost.** One read after a refused sign-up.

**Test.** "a sign-up with an existing handle and its password does not sign in" in `test/browser/messages.test.js`.
