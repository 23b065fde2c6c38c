# Declaring a host gone did not release its accounts

**Found by** an independent, model-run test of ingestion. After an import that could not confirm an old disk, reads and exports gave 503 for good. By reading, a declaration also waited for the
next probe of a dormant host, and released an old disk of a host that had since returned.

**Cause.** The import moves a host's accounts to the set of single unconfirmed accounts, which ignored the host's policy. A dormant host is not in the table that
has the policies. The policy was applied whether or not the host answered.

**Fix.** The set omits single accounts of such a host too, and the resume state keeps them for a reversal. A policy wakes a dormant host. The declaration
releases a whole host only while it does not answer.

**Cost.** A start waits up to 500 ms for the first answer of a host that was declared gone.

**Test.** `TestUnconfirmedAccountsAreRequestedUntilASourceConfirmsThem`, with the three cases that declare a host gone.
