# Notifications and continuations have indexes

**Problem.** Notifications were [merged on read](notifications-on-read.md) from the likes of the viewer's newest 100 posts, so a like of an older post never notified, and nothing said so.
A page of a thread had the newest 100 replies, so a popular post lacked the rest of its author's own thread.

## Notifications

| Option | Result |
|---|---|
| Index only the likes of old posts | "Among the newest 100" is no function of the like. A threshold of age leaves a prolific account with unbounded lists to merge. |
| A distinct index, with the liked URI as its value | A second row for each like, and about 70 bytes of value. |
| **One entry without a value for each like, repost and post, under the recipient** | Built. The read takes the subject from the record, and drops a duplicate with one lookup. |

Measured on a shared 32-core machine with a load average near 50, alternating the builds, so only the sizes are precise.

| | Before | After |
|---|---|---|
| Stored bytes per like (`BenchmarkBackfill`) | 128.6 | 149.4. The earlier entry had estimated 40 more. |
| Likes applied per second (`BenchmarkLive`, five runs, with and without likes in the index) | 35,000 to 46,300 | 31,900 to 37,500 |
| CPU per like in those runs, without a compaction | 35 µs (one run) | 40 to 43 µs (three runs) |
| The same with one | 47 to 50 µs | 43 to 46 µs, with a quarter of the compacted bytes |
| Extraction of a like; of a reply that continues a post (`BenchmarkExtract`) | 1.3 µs; 17 to 19 µs | 2.0 to 2.3 µs; 20 to 24 µs |
| A page of 50, cached; rows that it first loads, for the busiest account | 235 to 282 µs; 347 | 185 to 289 µs; 113 |
| An unread count of 1,000, cached | 182 to 262 µs | 407 to 543 µs |

So a like costs a view about 6 µs more, of about 260 for a whole commit. The unread count is slower because it now reads each like's record.

The reference AppView notifies the authors of four ancestors of a reply. A record names only its parent and its root, and an index entry must be a function of one record, so this view notifies those two, the root
at any depth. The read checks that the parent is in that thread, since a reply can name any root.

The unread count still ends after 2,000 items, because [lifting that limit](../bugs/hidden-items-end-the-unread-count.md) let a blocked account occupy a view. A distinct index by source would bound one account's share, but keeps its
oldest record, not its newest. The count now returns a cursor, and is also marked when it ends at 1,000.

## Continuations

A local index has the replies that an author wrote to their own post. It is read only when a post's replies exceed its page. They take up to half of the first page, and the cursor names the last of them, so later pages
skip exactly those. Evaluating that set again for each page was rejected: a new reply by the author would repeat an old one. The first version added them beyond the limits, which `TestDeeperRepliesAreBounded` caught.
They have a budget of their own, or the replies to parts two and three would leave none for part four.

## Search for a handle

A search for `@bo.example.test` took posts with its two longest words as candidates, which are those of the domain. After 2,100 posts that mention other accounts there, the first page was empty.
Plain links and handles are now terms. That rebuilds the search index once, and costs 7 to 12 µs for a post with one of each outside its facets.
