# Lists omitted a withheld or never fetched account without saying so

**Found by** an independent, model-run test of the fix in [unconfirmed-account-is-omitted-silently.md](unconfirmed-account-is-omitted-silently.md).

**Symptom.** After a move to a host that was down, or a view's rebuild while a host was down, timelines, notifications, followers, likes and threads
lacked the account, with status 200 and no `Mumble-Incomplete`.

**Cause.** Only a hidden entry set the header, and such an account has no entries.

**Fix.** A timeline checks the account of each followed feed that is empty, up to 2,000. The first attempt had no bound, and failed
`TestTimelineFollowLimit` because the accounts exceeded the cache.

Other lists have no set of possible authors: an unknown account can have a record in any of them. Each batch of a change feed now says whether
its partition has such an account. While one does, inbound lists, threads, notifications, searches, list feeds and timelines above the bound have the header.

**Rejected.** Keeping a withheld account's entries would miss its later records, and an account that was never fetched has none.

**Cost.** One account on a dead host marks all those responses until it is fetched, and any key rotation does for a moment.
A member counts its withheld accounts when it opens its store: 49 ms per 100,000 accounts in `BenchmarkReloadOf100000Accounts`, from memory. No stored
format changes. An indexer of an earlier build does not report the flag.

**Tests.** `TestTimelineIsIncompleteWithoutTheEntriesOfAnUnknownAccount`, `TestTimelineWithManyEmptyFeedsIsIncompleteWithoutAnUnknownAccount`,
`TestInboundListsAreIncompleteWhileAnAccountWithoutEntriesIsUnknown`, `TestPartitionHasUnknownAccountsUntilTheLastWithheldOneReturns`,
`TestAccountsOfAnUnreachableHostAreUnconfirmedAfterALostDisk`.
