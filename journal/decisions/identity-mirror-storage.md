# Storing 30 million identities

## Problem

Every commit looks up its account's key and host. Holding all identities in Go maps would cost at least 230 bytes each, 7 GB for
30 million, in every relay and indexer (reasoned). Verifying the whole log again at each start would take about ten minutes at the
rate below.

## Choice

One Pebble record per DID, with a bounded cache in front. The record starts with exactly the bytes that the cache holds, so there
is one decoder. Keys are stored decompressed, hosts as 4-byte IDs, and cache entries contain no pointers. The record keeps only the
part of the operation chain that can still be extended or nullified. Writes are synced once a second, off the barrier's path, since
lost entries are read again.

`BenchmarkMirror`: 100,000 accounts, 8 cores of a shared 32-core machine with a load average between 5 and 120, up to four runs.

| | Measured |
|---|---|
| Lookup, cached, 1,000 active accounts | 350-390 ns |
| Lookup, cached, 100,000 active accounts | 700-770 ns |
| Lookup, from Pebble | 4.3-6.9 µs |
| First catch-up | 30,000-59,000 operations/s |
| Restart | 0.3-0.5 s, with no verification |
| Tables on disk | 172-188 bytes per account |
| Directory submissions over HTTP, one member, signing included | 5,200-13,200/s |

Extrapolated to 30 million accounts: 5.5 GB of disk and 8 to 17 minutes for the first catch-up, divided among partitions. That size
was not run.

## A million operations

`test/relaycost` also times an empty relay's catch-up with a directory of 1 million sign-ups, with `GOMAXPROCS=4` on a shared machine.

| Version | µs of CPU per operation | Operations/s |
|---|---|---|
| Start | 112, 117, 117 | 26,000-29,000 |
| Keys decompressed by libsecp256k1 (21% of the profile became 8%), pages decoded in parallel | 119 | 28,000 |
| JSON v2 (about 28% became under 20%), no compression in the store | 97 | 27,000 |
| The next page is parsed and verified while one is merged | 76, 78 | 34,000-40,000 |

The middle rows ran once, at a higher load of the machine, and the second also has a block cache of half the size, so its gain does not show.
By extrapolation 30 million operations take 13 to 15 minutes on 4 cores, and under 2 minutes for each of eight such partitions. A
fifth of the time is the read that proves a new DID absent, which will grow with the store. That size was not run here.

The directory checks the signatures of concurrent sign-ups in batches. With the faster keys that cut its CPU time per sign-up from 271, 301 and
314 µs to 208, 227 and 236 µs in alternating runs. It took 9,900 to 11,700 sign-ups/s with one member, on six cores that also ran the signing clients.

## Partitions

Each indexer's `identities` directory had seemed to hold nearly the whole mirror: 59 MB with eight partitions, and 84 MB with one. It holds
only its slots. The size was Pebble's preallocated write-ahead log: in a small network each of four partitions allocated 6 MB for 101 to 192 KB
of content, against 374 KB in the relay.

A filtered page now counts only the entries that it returns, so a small partition needs no more requests than its share. The directory still
scans the whole log for each partition's first catch-up.

## Wrong guesses

- The first measurement of a cached lookup was 1.1 µs. The profile put about a quarter of that on first reading the DID: the
  benchmark picked a random string from the heap, a CPU cache miss that a caller with a freshly decoded DID does not have. Most of
  the rest is two dependent misses, in the index and in the entry. A set-associative table would save one, but must be allocated
  in full at the start, so it was not built.
- Signatures were expected to dominate the catch-up. With batch verification they do not. CPU per operation in one profile:
  decompressing the signing key 20 µs, parsing the operation 18 µs, the Pebble read 13 µs, the signature 11 µs.
- The first disk figures, 124-164 bytes, left out the memtable.

## Smaller decisions (reasoned only)

- Rotation keys are tried from the lowest priority up. The host's key ranks last and signs nearly everything, so the usual order
  would verify twice for each account that has a key of its own.
- A partition's catch-up asks the directory for its slots only. The first and last entry of each page are always sent, so that pages
  can still be anchored on each other.
- `.test` handles are verified 1,000 per request, since one request per account and view would cost more than the mirror itself.
