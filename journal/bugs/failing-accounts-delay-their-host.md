# A few failing accounts delayed every check of their host

**Found by** an independent, model-run test of identities.

**Symptom.** While the documents of 40 `did:web` accounts hung, a takedown of any other account on their host, and each commit of a
healthy `did:web` there, took 50 s. So they did while a standard host answered 500 for 40 accounts.

**Cause.** A check waited 5 s for its document in one of the host's four slots, and its retries shared one queue with new checks.
An error about one account counted as a failure of the host, which paused all requests for up to 5 s.

**Fix.** Checks of `did:web` accounts have their own lane. One whose document takes over 500 ms frees its slot, and one whose document
was unavailable the last time waits in a third lane. An error about one account (500, 4xx other than 429, or an invalid export) pauses
only that account, as long as the host's audit works.

**First attempt.** With the lanes alone, a healthy `did:web` still waited 10.2 s behind the first check of each hanging one.

**Cost.** Up to 32 more concurrent requests to a host that has `did:web` accounts, and as many again for accounts that a reader waits for.
Every 16 documents that begin to hang delay the host's other `did:web` accounts once, by 500 ms.

**Tests.** `TestHangingDocumentsDelayNoCheckOfTheirHostsOtherAccounts`, `TestUnavailableDocumentMovesItsAccountToItsOwnLane`,
`TestAccountThatAStandardHostCannotServeDoesNotPauseItsRequests`.
