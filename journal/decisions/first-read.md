# A reader's follows and likes, without packed rows

## Problem

With the [feed index](timeline-index.md), a first timeline no longer loads feeds. What remained was measured with `mumble bench synthetic`: 8 partitions, 200,000
accounts, 1,000 new readers a second with 400 follows on average, each of whom reads once more, beside 500 commits/s on 8 processors that were about half busy.
A first read and its repetition cost 2.9 ms above the writes' own cost, in the query node and the indexers together. The follows took 1.36 ms of that:

| Step | µs |
|---|---|
| Scan the records; unpack each, hash it for its CID, run `Extract`, hash its key, look for a duplicate | 820 |
| Encode and decode the entries, with their paths, times and keys as text | 300 |
| Intern each DID, at two dependent cache misses under a mutex, and sort | 200 |

## Options

| Option | Result |
|---|---|
| Packed rows of (subject, record key), written with each commit | Not built. A few reads would replace the scan, which now takes about 130 µs. It adds a read and a write to each follow and like, which are most commits, and needs a format step and a migration. |
| The rows of the distinct table | They have a fingerprint of the subject, and a timeline needs its DID. |
| **Copy the subject from the packed record** | Chosen. The usual like or follow is stored as a number of a skeleton and binary fields, so its subject is at a fixed offset. Nothing is stored, and nothing migrates. |

A result has such entries as `Edges` of 32 bytes, and any other record goes through `Extract` as before. The request has two new flags. An indexer of an earlier release
ignores them and returns entries, so there is no negotiation. An account's duplicates are read once, not once for each record.
`TestEdgesAreTheEntriesThatExtractReturns` compares both paths on odd records.

| Change | A first read and its repetition, µs |
|---|---|
| Before | 2,900 |
| Edges, and interning in batches with prefetches (160 to 47 µs) | 1,710 |
| Also timestamps without a binary form, a counting sort, and no posts of the viewer's own feed in the first round; with other changes of the read path in between | 1,570 |

Each is one run. I first accepted only the eight common skeletons. A tenth of the generated records then took the slow path, at a third of the scan's cost, because
their `createdAt` has no binary form. The subject precedes that field, so a prefix of the skeleton suffices.

**The goal of 1 ms is not met.** The repetition is about 150 µs of those figures. The rest is now flat: about 500 µs in the stores, of which the viewer's followers and blockers in 8 partitions
take 140, and about 600 µs of calls and wakeups for three or four rounds of fills. Packed rows would gain about 100 µs. Fewer rounds would gain more.

## Many likes

A set of more than 1,000 likes was not cached, so each new post in that reader's timeline needed a lookup, and a wait for it. Caching all of them takes 16 bytes each: 24 GB
for a million readers with 1,500. The newest likes alone prove nothing, because an old like can name a post that did not exist yet.

So the indexer scans up to 20,000 likes, and returns the 500 whose *posts* have the highest record keys, with the highest key that it omitted. For a post above that bound, absence
from the set is exact. An older post needs a lookup, as before. I did not measure this under load, because no workload has such readers.
