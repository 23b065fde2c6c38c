# Lists omitted a withheld or never fetched account without saying so

**Found by** an independent, model-run test of the fix in [unconfirmed-account-is-omitted-silently.md](unconfirmed-account-is-omitted-silently.md).

**Symptom.** After a move to a host that was down, or a view's rebuild while a host was down, timelines, notifications, followers, likes and threads
lacked the account, with status 200 and no `Mumble-Incomplete`.

**Cause.** Only a hidden entry set the header, and such an account has no entries.

**Fix, for timelines.** They check the account of each followed feed that is empty, up to 2,000. The first attempt had no bound, and failed
`TestTimelineFollowLimit` because the accounts exceeded the cache. Above the bound the bug is open.

**Cost.** One more cache lookup for each such feed, and its account in the cache.

**Open, for inbound lists.** That check needs the set of possible authors, which only a timeline has. These options were considered, and not built:

| Option | Objection |
|---|---|
| Mark every list while any account is unknown | One move to a dead host would mark all responses permanently. |
| Keep a withheld account's entries | They are removed so that it leaves the counts. An account that was never fetched has none. |

**Tests.** `TestTimelineIsIncompleteWithoutTheEntriesOfAnUnknownAccount`, `TestKnownIssueTimelineWithManyEmptyFeedsOmitsAnUnknownAccountWithoutAHeader`,
`TestKnownIssueInboundListOmitsAnUnfetchedAccountWithoutAHeader`.
