# A wait for a lock or a did:web document starved a request

**Found by** reading, in [the fix for slow hashes](slow-hash-outlasts-reservation.md), and then shown by the tests below.

**Symptom.** While a session changed its account continuously, `putPreferences` of a `did:web` failed with 503 after 32 attempts if the document took
over 1 s. So did `activateAccount` if it waited as long for the account's lock.

**Cause.** The request's reservation expired during that wait.

**Fix.** Both waits extend it. For the lock that is safe only if no holder waits for the reservation. So a request is now checked for being overtaken,
and thus reserves, only while it holds the lock. Later holders see the reservation, and are refused instead of waiting.

**Cost.** The account's other writes wait meanwhile: at most 10 s for a document, and 30 s for the lock.

**Tests.** `TestContinuousChangesDoNotStarveAWriteThatWaitsForAWebDocument`, `TestContinuousChangesDoNotStarveARequestThatWaitsForTheAccountLock`.
