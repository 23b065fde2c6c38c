# Undone reposts starved a timeline

**Found by** an independent, model-run test of queries.

**Symptom.** With 70 ms to the indexer, a timeline gave 503 after 10 s while its authors made 100 reposts a second and undid half of them.

**Cause.** After any deletion, no late item of that repository could be omitted, so each assembly missed another reposted post.

**Fix.** After eight fills, such a read pins its repositories, and the deletion of a record that is newer than its pin keeps that pin. The same reads took at most 1 s.

**Open, and not attempted.** The deletion of an older record still ends the pin, because the cache no longer has that revision.

**Cost.** None for a read with fewer fills.

**Tests.** `TestTimelineWhoseAuthorUndoesNewRepostsIsServed`, `TestKnownIssueTimelineWhoseAuthorReplacesOldRepostsIsNotServed`.
