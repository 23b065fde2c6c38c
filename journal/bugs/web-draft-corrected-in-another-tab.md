# A draft that another tab had corrected was published twice

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** A post failed in one tab, and was edited and published in a second. The first tab's retry published its version too.

**Cause.** An edited draft takes a new record key, which only its own tab knew.

**Fix.** Open tabs and stored versions of the draft add the new key to `formerKeys`, which is checked before each request.

**Cost.** One more read for each other version.

**Tests.** In `test/browser`: "a draft that another tab has corrected is not published again by the tab that was open", and "closed".
