# Views export what they have verified

**Problem.** A host that was restored from beyond its relays' retention lost posts that every view still had. A view could not hand them
back: it stored each head's revision, root and CID, but not the commit's `prev` and signature, and it stores no tree nodes.

## Where the signature goes

| Option | Result |
|---|---|
| In `viewstate.Account`, and so in the change feed | Not built. Every query node would decode 100 more bytes for each commit, and those of the last release could not. |
| In a row of its own | Not built. It adds a write to each commit, and a range to erase. |
| In the account's row (chosen) | No new write. Successors of a split ask their source for the blocks of the accounts that they copy. A head that has changed meanwhile comes again with a later step. |

Heads of earlier formats get their signature from one pass over the hosts that serve `getHeads`. A block counts only if it has the stored CID, so
no host is trusted. Standard hosts are not asked: that would be one request for each account. Their accounts can be exported after their next commit.

**A wrong guess.** I took 103 more bytes in a row for free. `BenchmarkLive` had no signed blocks, so it agreed. With them (20,000 accounts,
`GOMAXPROCS=4`, alternating runs, on 32 cores with a load average of 45 to 58, so the noise is large):

| CPU µs per commit in the sink | Without signatures | With |
|---|---|---|
| Cache slots of 384 bytes | 45.9, 43.4, 47.5; 31.4, 52.9, 57.0 | 63.6, 67.3, 52.5; 43.5, 56.3, 67.5 |
| Cache slots of 512 bytes | 46.3, 49.1, 50.9 (384-byte slots) | 57.9, 49.3, 52.4 |

The row no longer fitted a slot of the account cache, so each commit read the store: `openAccount` took 7.5 s of three profiles, and 2.4 s with the
larger slots, against 1.8 s without signatures. What remains is about 3 µs by the medians, and a cache that holds a quarter fewer accounts in the same memory.

## The tree

A streamable export is in pre-order, and a builder emits nodes in post-order. An index from CID to node would take about 15 bytes for each
record (estimated). But both orders visit the nodes of one layer from left to right, so a queue for each layer needs no index. Each queue holds 256 KiB, and then
moves to an unlinked temporary file. The first pass also recomputes the root, so nothing is sent for a damaged repository or one with a taken-down record.

One run each on the same loaded machine: 20,000 records (4.2 MB) took 0.10 s and 1.2 MiB of live heap, and 200,000 (42 MB) took 1.03 s and 2.0 MiB.

An export runs on an indexer, from one snapshot. Paging through fills was rejected: a busy repository would change between the pages.

**Tests.** `TestExportsOutliveTheirHost`, `TestHiddenContentIsNotExported`, `TestExportNeedsTheSignatureAndTheSignedRoot`, `TestNodeSpoolKeepsLargeLayersInFiles`, `TestUsualAccountFitsInTheCache`.
