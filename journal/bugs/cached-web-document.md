# A cached did:web document hid an account that had moved in

**Found by** an independent, model-run test of identities.

**Symptom.** A `did:web` moved to a host from one that nobody crawled. For 15 s a web cache served its former document. Relays and views
answered "not found" until its next write.

**Cause.** A listed account whose document named another host was skipped, and no listing repeats it. Only the documents of stored
accounts are fetched periodically.

**Fix.** It is kept with the accounts whose identity is unavailable, and its document is fetched again, at least every minute, until that
names the listing host or the account is stored. The other host is asked once.

**Cost.** One fetch a minute for each such account, within the existing limit of 4,096 per host.

**Test.** `TestListedWebAccountIsFetchedOnceItsDocumentNamesThatHost`.
