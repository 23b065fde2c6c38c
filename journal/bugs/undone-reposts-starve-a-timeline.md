# Undone reposts starved a timeline

**Found by** an independent, model-run test of queries.

**Symptom.** With 70 ms to the indexer, a timeline gave 503 after 10 s while its authors made 100 reposts a second and undid half of them.

**Cause.** After any deletion, no late item of that repository could be omitted, so each assembly missed another reposted post.

**Fix.** After eight fills, such a read pins its repositories, and the deletion of a record that is newer than its pin keeps that pin. The same reads took at most 1 s.

The deletion of an older repost still ended the pin, because the cache no longer had that revision. `getTimeline` and `getAuthorFeed` now keep it after the deletion of
any repost or like, and restore the feed item and the counts from the change log. On separate processes, with 70 ms and an author that replaced 100 random reposts
of the page a second, 85208ba gave only 503. With the fix, 42 of 42 pages had exactly the reposts of their revision.

**Open.** The deletion of an older post still ends the pin. The change log has no content of a deleted record, so the read can show neither revision.

**Cost.** None for a read with fewer fills.

**Tests.** `TestTimelineWhoseAuthorUndoesNewRepostsIsServed`, `TestTimelineWhoseAuthorReplacesOldRepostsIsServed`, `TestFeedHasExactlyTheRepostsOfItsReportedRevision`,
`TestKnownIssueTimelineWhoseAuthorRepostsAndDeletesOldPostsIsNotServed`.
