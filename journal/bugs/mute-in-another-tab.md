# A mute did not reach another tab

**Found by** an independent, model-run test of the clients.

**Symptom.** The next timeline of a second tab showed the muted account's posts.

**Cause.** The refresh compared the mutes with local storage, which the first tab had already updated.

**Fix.** It compares them with the profiles of its own tab.

**Cost.** None.

**Tests.** "a mute in another tab reaches the next timeline" in `TestWebClient`.
