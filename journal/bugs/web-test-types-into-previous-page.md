# A browser test typed a handle into the search field

**Found by** a full run of CI.

**Symptom.** "a visitor is told what is wrong with a search or an identifier" once waited 30 s for "Continue to the host".

**Cause.** The test was wrong, not the client. A page stays until the browser dispatches `hashchange`, which can be after Playwright's click has returned. `getByLabel('Handle')` matches substrings, so it filled the search page's "Name, handle or words". The sign-in form then refused its empty required field.

**Fix.** The locators of that label are exact. No assertion or timeout has changed.

**Cost.** None.

**Test.** With every `hashchange` delayed by 300 ms through an init script, the test fails with the same error before the fix, and passes after it.

**The same kind elsewhere.** The whole suite was run with that delay, and two older tests failed. "pages without repeats or gaps, and Back restores the list" paged the list that was about to be replaced, and now starts at its first route. "the draft of a reply is reopened, also once its parent is deleted" also found the text field of a closed dialog, which stays until its `close` event, and now looks only in the open one.
