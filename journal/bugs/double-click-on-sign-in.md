# A double click on the sign-in or sign-up page gave an error

**Found by:** an independent, model-run test of the web client.

**Symptom:** The browser showed "used before" or "taken", although the first request had created the account and its code.

**Cause:** The browser discards the first response. The second request found the challenge used, or the handle taken.

**Fix:** Each rendered form has a random ID, from which the code's secret is derived. The same form with the right password gets the same code again
until that is redeemed. A sign-up whose account exists with that password signs in.

**Rejected or failed:** Issuing a new code for the second request fails if the two are executed in the other order. The pages have no script that
could disable the button.

**Cost:** None.

**Test:** `TestFormThatIsSubmittedTwiceSignsIn`.
