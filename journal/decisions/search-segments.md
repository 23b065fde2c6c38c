# Search in segments

## Problem

[The first search index](search-index.md) had one Pebble row per term and post. Those rows were two thirds of a store of posts, and they were in
the table of lists, so every compaction of likes rewrote them. A delete tokenized its post again, queued the terms, and removed their rows later for
120 to 180 µs. That removal was limited to a twentieth of the time, so after a purge a search stepped over dead rows for an hour.

## Options

| Design | Verdict |
|---|---|
| Queue the record and tokenize it later | Moves the cost, and keeps the 20 rows per post. Not built. |
| Sorted runs of the same rows, ingested as tables | Each posting is still a row in every compaction. Not built. |
| Segments that each own a range of time | A search reads one segment. But a backfill arrives in no order of time, so it would rewrite all of them again and again. Not built. |
| No record of deletions, and a periodic check of each document against its record | A free delete, but a daily random read of every post. Not built. |
| Segments in files of their own | A second store to keep consistent with crashes, snapshots and backups. Not built. |
| **Segments of any time range as blocks in Pebble, with logs of additions and removals** | Built |

## What had to be solved

- **Finding the document to delete** needs a lookup in every segment that overlaps its time. So removals wait in a log until there is one for 8
  documents, and are then joined with the sorted document keys. Until then the search checks each candidate against its record, as it did before, and
  one that finds 100 removed candidates starts the join early. With one for 64 and no such signal, the join took 2 µs per delete.
- **Order.** With tombstones, an update or a reactivation needs the order of an addition and a removal, which a merge forgets. The index is instead a
  multiset, keyed by position and a hash of the content. A removal deletes any one equal document, so no order is stored. The price is that applying one twice is
  wrong, so the bitmaps and the end of the log change in one commit.
- **A posting is one integer**, 32 bits of term hash and 24 of document number. A segment's postings are one sorted sequence with no dictionary, a seek is
  a Pebble seek and a scan of 1 KiB, and a merge is a merge of integers. A hash collision only adds a candidate.
- **A handle and a profile** are two documents at one position, and "smith jose" must match both together. For that index, each clause is a union over the segments.
- **A bounded search must advance.** If one segment could use the whole budget, the others would advance by one candidate per page. Each takes turns of 64 steps.
- **Members of the previous release** can receive a snapshot with segments. The fingerprint of a text index changed, so they drop it and build their own. They keep
  the unknown rows, and may reuse the index's number, so a new index first deletes its range. Search is unavailable on a member while it rebuilds.

## Result

`BenchmarkPostSearch`, 100,000 posts of 120 bytes, 2 processors of a shared machine, one run each. CPU time includes compaction and merges.

| | Rows | Segments |
|---|---|---|
| Creation, µs | 75 | 32 |
| Deletion, µs | 36, and 120 later | 22, with all later work |
| Disk, bytes per post with its record | 493 | 210 |
| Search for one word; for three, µs | 407; 1,134 | 503; 443 |
| Search after every post was deleted, µs | 18,417 | 36 |

A whole view, from `perf` on 8 processors for all nodes, one run each:

| µs | Rows | Segments |
|---|---|---|
| Random delete, at 40,000/s | 89, and most of the removal later | 59, of which 3.6 in segments |
| Commit, at 8,000/s in 5,000 accounts | 208 | 159 |
| Of that, compaction; memtable | 41; 29 | 20; 17 |

The gain per commit was three times what the share of posts predicted. As the first entry suspected, the rows had made every other write more expensive.
