# A view and a relay that started empty together denied existing accounts

**Found by** an independent, model-run test of ingestion. While a host was down, its accounts got 400 after 30 s, and counts lost their mark.

**Cause.** The new relay's `listHosts` counted as proof that the host had never existed. The view's record in the archive named only the hosts that were down when it was written.

**Fix.** The record names every host that has had accounts, with a digest that confirms nothing. Those count as having answered. Distrusting every new relay
instead would keep a new network at 503 for 24 hours for each dead host in the directory.

**Cost.** 16 bytes of the record for each host, up to 4,096 hosts. A view without an archive still relies on its relays.

**Test.** `TestUnconfirmedAccountsAreRequestedUntilASourceConfirmsThem`, "host that only an earlier disk has seen"; `TestRecordKeepsNamingTheHostsOfALostDisk`.
