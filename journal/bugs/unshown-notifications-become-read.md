# Notifications that were never shown became read

**Found by** an independent, model-run test of the clients.

**Symptom.** The user selected Notifications, and left before the page appeared.

**Cause.** The loader called `updateSeen`, although the router then discarded its page.

**Fix.** The call waits until the router shows the page.

**Cost.** None.

**Tests.** "notifications stay unread if the user leaves before they are shown" in `TestWebClient`.
