# The search index

## Problem

Posts could not be searched, and accounts only by display name or among recent authors. A post has about 20 words, and had three index entries.
Views are the bottleneck in a purge, at 56 µs per delete, and `peak.yaml` may cost at most 10% more.

## Options

Only the last was built.

| Design | Verdict |
|---|---|
| An ordinary index with an entry per word | No new code. But every entry is in the change feed, so each query node would route 20 more per post, and a delete would remove them inside its command. |
| Bleve or another engine beside Pebble | A second store to keep consistent through crashes, snapshots, splits and minimum revisions |
| One row per post with a Bloom filter of its words | The cheapest write, but a rare word reads every post. |
| Segments with one row per term | Smaller, and cheaper per word. But a backfill arrives in no order of time, so newest-first needs merges, and the unsealed part needs a scan. It is the next step if writes matter. |
| A row per term outside the feed, removed later | Chosen |

The rows are in the table of lists, so bulk loading, [online builds](online-indexes.md) and removal apply unchanged, and no command changed.

## What had to be solved

- **Coherence without the feed.** A search is not cached. It runs once the minimum revisions are met, and yields candidates, which the handler checks
  against the cache. That also handles phrases, exclusions and hash collisions, so rows have no positions. A post that arrives between the search and
  the response is missing although `repoRev` can cover it.
- **Deferred removal.** An update or a reinstatement can make a queued term valid again. The removal therefore extracts the current record first. It
  runs between commands, so nothing races with it.
- **Stale rows after a purge** would fill pages with nothing. The partition reads each candidate's record, and stops after 10,000 seeks.
- **Handles are not records.** They are indexed at the position of the profile, with time zero, so that "smith jose" can match a handle and a name.
- **Names** use trigrams with spaces at the ends of words. They are as many as prefixes would be, and also find `smith` in `johnsmith`.
- **Languages without spaces** have characters and pairs as terms. A dictionary such as Kagome's serves one language.
- **Paging by a changing score.** An offset or a last score repeats and skips. The cursor has 4 bytes for each served result that the window has not passed.
- **Upgrades.** One pass built all new indexes, so ordinary reads would have waited for the slowest. Text indexes now have a second pass.

## Cost in an indexer

`go test ./internal/view/indexer -run xxx -bench PostSearch -benchtime 2000x -cpu 2`: 100,000 posts of 120 bytes with Zipf words. Three alternating
runs on a shared machine, against a build whose extractors emit no terms. CPU time includes compaction.

| Per post | Without | With |
|---|---|---|
| Creation, µs | 14.5, 13.2, 14.0 | 62.5, 56.1, 59.3 |
| Deletion, µs | 21.6, 21.3, 21.4 | 30.6, 25.9, 26.6 |
| Later removal, µs | | 143, 179, 181 |
| Disk, bytes | 162 | 485 |

At a load average above 100, creation took 107 µs and removal 230. In a profile, 36% of all time was inserts into the memtable. The removal pauses for 20 ms after each
step of about 1 ms, so it should need an hour after a purge of 3 million posts (calculated). A reactivation or a large repair has the same number of records per command
as before, because members must agree on it, so a command of posts takes about four times as long.

A page of 26 candidates took 0.37-0.41 ms for one word and 0.74-1.09 ms for three. With every post deleted and no row removed, it took 15 ms.

## Cost at peak load

`peak-short.yaml` with 20,000 accounts, 25 s of warm-up and 25 s measured, on 32 cores, in three alternating pairs at 80def00. The other build emits no
terms, and reads neither detached replies nor `associated`. All six runs passed, without a failed request. The first was on contended processors.

| | Without | With |
|---|---|---|
| Cores of all nodes | 21.8, 21.1, 20.8 | 22.2, 22.0, 22.3 |
| Cores of the four views | 10.9, 10.6, 10.4 | 11.8, 11.8, 12.1 |
| Freshness p99, ms | 123, 67, 55 | 117, 82, 96 |
| Read p99, ms | 23, 11, 7.5 | 19, 17, 15 |

That is 5% in all, but 12% of the views: 1.25 cores, where 45 µs per post predicted 0.16. The difference is not explained. In a profile of one smaller
view, tokenizing, removal and the two reads were together under 1%, the memtable 1.3%, and compaction 11%. So we suspect that postings enlarge the table of
lists, which every flush overlaps. A key range of their own, or segments, would test that. The full `peak.yaml` was not compared.

## Time per request

`go test ./test/appcost -run xxx -bench . -benchtime 21x -accounts 2000` found one outlier: a phrase of common words that no post has took 66 ms, and 124 ms
at first. Each of its eight windows caused further assemblies, which tokenized all earlier windows again. Remembering rejected candidates made that
42 and 74 ms (one run each). The first version of that shared a window between two tiers with the same terms, and lost matches; an existing test caught it.
Positions in the rows would remove the rest, at the cost of every write.
