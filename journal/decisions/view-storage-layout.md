# The storage layout of a view

## Problem

A view must keep every record of 30 million accounts, with its indexes, in at most 150 bytes per like or follow (goal:
80). A like is about 200 bytes of DAG-CBOR, its path 32 and its CID 36, and a textual backlink key (subject URI, time,
source DID, path) is about 140 more. A random Pebble write or read costs about 10 µs, so the number of rows and reads
per record is a budget too.

All figures are from `go test ./internal/view/indexer -bench`, with the standard indexes, 100 records per account, six
likes per post on average and a power law over targets. The machine was shared, at a load average of 40 to 90 on 32 cores.

## Choices

The sizes of the rejected options in this table were calculated, not built.

| Question | Options | Choice |
|---|---|---|
| Record | DAG-CBOR and CID, 236 B, half of it base32 text that block compression barely shrinks. Or a reversible packing. | Packing: DIDs, AT URIs, CIDs and timestamps become binary fields, and common skeletons one byte. A like takes 58 B, of which 56 are its subject's URI and CID. The CID is recomputed on read. |
| List key | The key itself (24 B packed, unbounded for apps). Or a hash. | 16 B of SHA-256. With 12 B, two colliding keys cost 2^48 hashes, and their lists would merge. A secret salt would have to follow a partition through splits. |
| Source of an entry | The DID (16 B). Or an interned number (4 B), whose order differs between partitions, so a cursor could not be compared across them. | The first 4 B of the DID. The first account stored with a prefix owns it; any later one spells its DID after a marker that says on which side of the owner it sorts. Order is exact. About 0.35% of 30 million accounts would pay the full size. |
| Path of an entry | Collection and TID, 9 B. Or the TID relative to the sort time. | Relative, about 6 B, in an order-preserving form that also holds keys that are not TIDs. |
| Counts | Read, add, write. Or merge operands. | Operands, one per list and command. The row is the list's prefix, so it shares a block with the newest entries. |
| Duplicate likes | A row (source, key) of 24 B + path. Or a fingerprint. | 8 B that depend on the source. An account without duplicates, which its row records, deletes without reading that table. |
| What an account liked or follows | Another index. Or extraction from its records on read. | Extraction: no rows. |

A like is four rows (record, entry, count operand, distinct holder) and one read, plus its account's row per commit.

## Measured size

Table bytes per record after a full compaction, 1 million records, account rows and bloom filters included:

| Block compression | Like | Follow | CPU of load and settling, like |
|---|---|---|---|
| None | 149 | 95 | 18.9 µs |
| Snappy | 138 | 90 | 19.5 µs |
| Zstandard on every level | 128 | 79 | 24.9 µs |

Zstandard made a cold fill of 270 queries 5.8 ms of CPU instead of 4.8 ms (one run each). It is used on the last level
only, which holds most of the data and is rewritten least: 128 B per like and 80 B per follow at 2 million records. The goal of 80 B is out of reach for likes: the subject's
URI and CID and the like's own TID are 64 B of entropy before any index. Apps add their own entries to these figures.

`view-compaction.md` later replaced Zstandard, at the same size.

## Lists after a mass deletion

We expected Pebble's tombstone-density compactions to keep lists fast. They did not: after 450,000 of 500,000
followers left, the first page took 69 ms, and still 53 ms ten seconds later, because the tombstones were in the
memtable. Now a page that steps over 20,000 dead rows has its range compacted, at most a fifth of the time. With 270,000
of 300,000 gone, the first read took 113 ms, and a read ten seconds later 0.27 ms.

A count with several hundred thousand operands in the memtable took 23 to 30 ms to read, and 14 µs after a flush. That
is left as it is: a flush follows two seconds of apply time, and query nodes keep hot counts from the change feed.

## What failed

Dropping counters that reach zero (`DeletableValueMerger`) makes Pebble 2.1.7 panic in a compaction when the counter's
base is a Set. The model test found it on its first run. Zero counters now stay stored.
