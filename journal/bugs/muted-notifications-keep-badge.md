# A page of muted notifications kept older ones unread

**Found by** an independent, model-run test of the clients.

**Symptom.** With 25 newer notifications of a muted account, the badge never cleared.

**Cause.** Only a first page that was not empty called `updateSeen`, and the host filters mutes after paging.

**Fix.** The first notification that is shown sets the time, on any page. Empty pages are skipped.

**Cost.** Up to four requests for a page.

**Tests.** "a notification behind a page of muted ones is marked as read" in `TestWebClient`.
