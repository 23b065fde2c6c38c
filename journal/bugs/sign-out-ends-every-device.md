# Signing out one device on the account page ended all of that app's

**Found by:** an independent, model-run test of the web client.

**Symptom:** The page listed two sessions of one OAuth client, and either button ended both.

**Cause:** The form sent the client ID.

**Fix:** It sends the session's ID, and the page shows the time of each sign-in. The client's unredeemed codes end too. `revokeAuthorization` still
ends all sessions of a client.

**Cost:** None.

**Test:** `TestAccountPageSignsOutOneDevice`.
