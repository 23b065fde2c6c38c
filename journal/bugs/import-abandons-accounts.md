# An import abandoned accounts for good

**Found by** an independent, model-run test of ingestion. After a named view had given 503 for 70 s, 4 of 6 accounts stayed at 503, also after a restart. So did an account that only
the second named view exported, and all 5 accounts of a host that died between its listing and its exports.

**Cause.** The importer ran once for each host, and only if that was not marked as listed. It kept one offer for each account. After 12 answers the repair
returned to the dead host, and the retries, which were in memory, covered only accounts without an offer.

**Fix.** Each round [derives its work from the stored state](../decisions/named-views.md#rounds), for every host that fails. All views with the highest revision are tried in turn. Counts stay marked as incomplete while an account that a view has is missing.

**Cost.** While a failing host has unconfirmed accounts, a view with `--import-from` scans the directory for up to a twentieth of the time.

**Test.** `TestUnconfirmedAccountsAreRequestedUntilASourceConfirmsThem`, with the cases about refused exports, a late view and a host that fails after its listing.
