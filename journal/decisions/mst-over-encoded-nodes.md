# One MST editor over encoded nodes

## Problem

A host edits millions of trees with bounded memory, and pipelines commits to one of them. A relay or view inverts one
partial tree per commit. indigo takes 118 to 217 µs and 500 to 900 allocations for the latter. The budgets were 15 µs to
check a one-record commit and 25 µs to build one, both without the signature.

## Options

1. **A persistent tree of decoded nodes**, cached by the host. It avoids decoding on each commit, but the cache is a pointer
   graph that the garbage collector scans, its size is hard to account for, and inversion needs a second, cheaper
   representation. Reasoned about, not built.
2. **A scratch editor over encoded blocks** (chosen). A stored tree is a root CID and a block source. The editor decodes one
   path into reusable slabs, edits in place and reports added and removed nodes. The host caches plain bytes, a failed write
   needs no rollback, and building and inversion share all their code. Decoding was 11% of a check's profile, about 2 µs,
   which bounds what option 1 could save per commit.

## Results

One appended like, including frame decoding, on shared machines. Microseconds: minimum, median and maximum of 15
alternating runs, on two machines.

| Version | 300 records (2.7 KB frame) | 50,000 records (4.0 KB frame) |
|---|---|---|
| First (efc0e31) | 13.0, 16.5, 18.3 and 11.4, 15.5, 18.3 | 15.8, 22.5, 24.4 and 18.3, 21.8, 26.4 |
| Links decoded and encoded in place (9b9fad3) | 9.3, 15.0, 18.2 and 10.2, 13.9, 15.9 | 13.0, 20.2, 21.3 and 13.7, 18.8, 20.9 |

The second version gains about 10%. It removed copies of the 33-byte CID and calls to compare field names; the two were
not timed separately. Three runs of 300 ms had shown no gain at all, so the noise needs many short runs. The budget of
15 µs holds for small repositories, and for large ones only on a quiet core.

Single runs: a check makes 6 allocations (512 B). Building takes 52 and 59 µs with a 34 µs signature, so 18 and 25 µs.
200 scattered deletes in 50,000 records (483 KB) take 3.1 ms to check. Reading an export costs 2.2 µs per record, and
writing one 0.7 to 1.1 µs. Streaming 1,000,000 records from `WriteExport` into `ReadSnapshot` held 17 MB throughout.

## Roofline

Hashing a 4 KB frame once takes 2.9 µs. A check hashes nearly all of it twice (the blocks received, then the inverted
nodes), and hashes every key on the path for its height, about 3 µs. SHA-256 is 46% of the profile, so the floor with the
standard library is about 8.5 µs. The rest is spread thinly: decoding nodes 11%, the envelope 11%, encoding 3%.

**Rejected: skipping the key hashes.** If the inverted root equals a stored canonical root, most heights follow from that.
But a relay does not walk the tree behind its stored root, and at least one surviving key must still be hashed, or whole
layers could be shifted. The saving of about 15% was not worth an argument that depends on the caller. The host does skip
them, for nodes that it wrote itself.

## Inversion must read more than it changes

Undoing a create merges the subtrees on both sides of the key. If one is absent, the merge needs no block. But then a
signer can put the *whole* old tree to the left of a new high key, larger keys included: inversion returns the correct
previous root, and the signed tree is malformed. `Delete` therefore loads both borders and checks their key ranges
(`TestDeleteChecksSubtreeBesideKey`). That is exactly the covering proof in the interoperability vectors. The worry was
that indigo emits less; 2,160 random commits built by indigo all passed.

## Limits

- A node has at most 256 entries. Keys of height 0 are trivial to mine, so the builder refuses a commit that exceeds the
  limit, even a delete that merges two nodes; otherwise one user could make a host publish an invalid commit.
- An export in streamable order may omit the second copy of a repeated record, which no bounded reader can serve in general.
  The reader keeps the first 16 MiB of records for this, and our exports repeat the block. Other orders are buffered up to 256 MiB.
- A small export can refer to one large record many times. Repeats may exceed the bytes read only by the buffer limit.
- A record that is not a canonical DAG-CBOR map (a float, for example) makes its commit and its export invalid. The
  specification allows this. The cost is that such a repository does not synchronize until the record is deleted.
