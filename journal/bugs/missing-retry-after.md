# Three kinds of 429 lacked `Retry-After`, and a generator's empty page lost its cursor

**Found by:** independent, model-run tests of access control, clients and reads.

**Symptom:** The directory's limit per identity, a feed generator's 429 and the host's pages sent no `Retry-After`. The rest of a feed was unreachable
after an empty page.

**Cause:** Each built its own response. The view took an empty page for the end of a feed.

**Fix:** Every XRPC error with status 429 or 503 has the header, of at least a second. The three name their real delay. A generator's cursor is
dropped only if it does not advance.

**Cost:** None.

**Test:** `TestNullifiedOperationsCountTowardTheLimit`, `TestCursorAndRetryAfterOfAGeneratorArePassedOn`,
`TestAccountPageRefusesAShortPasswordAndNamesRetryAfter`.
