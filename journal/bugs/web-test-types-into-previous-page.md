# A browser test typed a handle into the search field

**Found by** a full run of CI.

**Symptom.** "a visitor is told what is wrong with a search or an identifier" once waited 30 s for "Continue to the host".

**Cause.** The test was wrong, not the client. A page stays until the browser dispatches `hashchange`, which can be after Playwright's click has returned. `getByLabel('Handle')` matches substrings, so it filled the search page's "Name, handle or words". The sign-in form then refused its empty required field.

**Fix.** The locators of that label are exact. No assertion or timeout has changed.

**Cost.** None.

**Test.** With every `hashchange` delayed by 300 ms through an init script, the test fails with the same error before the fix, and passes after it.
