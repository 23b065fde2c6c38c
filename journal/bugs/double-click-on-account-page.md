# A double click on the account page reported a failure for a change that took effect

**Found by** an independent, model-run test of the operator's tools, in Chromium.

**Symptom.** "Change password" and "Delete permanently" said that nothing was changed. "Create app password" never showed the secret,
and a reset called its code wrong.

**Cause.** The browser shows only the second response, and the first request had invalidated the second. The earlier fix covered only
sign-in and sign-up.

**Fix.** Each rendered page has a random `form_id`. For 10 s, the leader answers an identical submission with the first one's successful
page, and waits for it if necessary.

**Rejected.** Making each action idempotent cannot show an app password again, because only its hash is stored.

**Mistake.** The first fix also repeated the page for a user who went back after a later change. Submitting a form of that page now ends it.

**Cost.** Up to 1,024 pages, and so their secrets, stay in memory for 10 s. A change of leader between the clicks gives the earlier error.

**Tests.** `TestSecondClickOnTheAccountPageGetsTheResponseOfTheFirst`, `TestFormRunsAgainOnceItsResponseHasBeenUsed`.
