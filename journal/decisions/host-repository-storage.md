# How a host stores repositories

## Problem

A commit changes one MST node per layer: about 4 for 80 records and 8 for 50,000. Stored by CID, each is one insertion
and one deletion at a random key, and a random Pebble write costs 9 to 17 µs. That is 70 to 270 µs per commit, against
a goal of 180 µs for everything.

## Options

The first three were reasoned about from those unit costs and not built.

| Layout | Node rows per commit, 80 / 50,000 records | Cost elsewhere |
|---|---|---|
| Every node by CID | 8 / 16 | An export is one random read per node |
| Every node by position | 4 / 8 | About 110 more bytes of disk per record, beside 150 |
| No nodes; rebuild from the records | 0 / 0 | A cache miss reads the whole repository |
| **Nodes of height 2 and above, by position** | 2 / 6 | A miss rebuilds a subtree of about 16 records |

A node's key is (repository, height, first key), so a commit overwrites rows instead of deleting them, and the memtable
drops the superseded versions of a busy repository. Nodes without entries have no first key and are synthesized. Every
loaded node is checked against the CID in its parent.

Height 3 would save one more row. It was rejected because record keys are chosen by the user: someone who discards
keys by their hash can put 256^3 records under one unstored subtree, and then each miss reads them all. At height 2 the
bound is 65,536.

With the record, the head and the commit link, a commit writes about five rows. The record's digest is stored with it,
so a rebuild does not hash record values. References to blobs are written but never deleted with the record; a reader
compares them with the record's CID. A delete therefore reads nothing but the tree.

## Deferred node rows

With frames of 5 KB, a commit to a large repository rewrote seven nodes, 3.5 KB, and inserting them was the largest cost
of the serial applier. But a key below height 2 leaves every stored node with the same entries, and changes only the
links towards it. A busy account's commit therefore appends its path to a list in the head, and writes no node. The
first commit with a higher key, or that would take the list above 512 bytes, writes all stale nodes. That is about one in
ten. A load of the root recomputes the links above the listed paths, and the result is still checked against the signed root.

Quiet accounts do not defer, because each listed path can cost their next cold load a scan of 16 records. Two other designs
were only reasoned about: never storing the nodes at the end of a collection makes every cold load rebuild all of those
paths, and a write-back cache in the applier would have to be part of every snapshot. The gain is in
[host-cost-per-commit.md](host-cost-per-commit.md).

## Pipelining over a store that lags

Later commits are built before earlier ones are stored, so a miss may read rows that are several commits old. This is
sound because a commit loads every node that borders a key it changes: the rows under a node that is still uncached are
the same in every pending state. `TestTreeMatchesRecordsWhileStoreLags` checks it with a store that lags by a random
number of commits, and also that no stale row is left.

A rejection such as `InvalidSwap` may rest on a pending commit that never becomes durable. It is therefore sent only
after a command with the same preconditions has been applied. That costs one log append per rejection, and removes a
separate read path.

## Measurements

Host CPU, on a shared machine with a load average of 35 to 75. `getRepos`, random repositories of 80 records on average.

| Change | µs per record |
|---|---|
| First version: a seek per stored node and per subtree, then a second pass for the values | 7.0, 7.3, 6.1 |
| One scan for a repository of up to 2,048 records ("Read a small repository with one scan") | 4.4, 4.6, 4.7 |
| Also 16 KiB blocks, and no compression in level 0 | 4.3, 4.2, 4.1 |

The second row includes the other changes of [host-cost-per-commit.md](host-cost-per-commit.md). I had estimated 1.5 µs
per record from the costs of hashing and iteration. The estimate left out the fixed cost of a cold seek, which reads,
allocates and caches a block on each level: about half of the remaining profile is Pebble. A million records per second
needs about four cores, over all hosts.

The store takes 158 bytes per record, accounts included (50,000 accounts and 4.0 million records in 605 MiB, before
compaction had finished). A repository of a million records exports in 2.5 s and imports in 2.1 s
(`go test ./internal/host -run '^$' -bench Endpoints -benchtime 200ms`).

That benchmark showed two reads that grow with the repository although their responses do not: `checkAccountStatus`
(1.1 s) and `getBlocks` (1.2 s). The first now reads a stored node count. The second still walks the tree, because an
index by CID would add a random row per block to every commit for a method that little software calls; it has a low
concurrency limit instead.
