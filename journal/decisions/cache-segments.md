# Cells live in segments that the collector does not scan

## Problem

The cache was a graph of Go objects: 52 million for 30,000 readers among 30 million accounts. One collection of it raised read p99
from 2 to over 500 ms. Its writer also excluded readers while it changed cells.

## Options

| Option | Verdict |
|---|---|
| Memory outside the Go heap, with size classes and epochs | The smallest heap. But a string that outlives its read, in a header, an error or an app's own state, would silently show another record. Not built. |
| One `[]byte` for each cell | Safe, but the collector still visits a pointer for each cell. Not built. |
| Hand-written encodings with accessors | Every user of a cell changes, and each new field needs code in three places. Not built. |
| **Ordinary structs, copied by their reflected layout into 1 MiB segments without pointers** | Chosen |

A copied cell points only into its own block, so the collector need not see those pointers: a reference to any part keeps the segment alive.
A segment is never reused, only dropped. So there are no epochs, and a string that escapes costs memory instead of giving a wrong answer. Hydration
did not change, except that it compares keys instead of addresses.

Eviction is CLOCK by the segment: the oldest one's referenced cells move, and the rest go. At most six consecutive segments are spared, which
bounds an eviction in a cache whose cells are all referenced. Below its capacity, the arena compacts its sparsest segment when a fifth is free.

Copying a post for every like would fill the arena with garbage. A change instead makes a shallow copy on the heap. Once no pin needs
the former value, it is written back: in place if only numbers changed, which is the case for counts and revisions.

## Sizes

| Cell | Bytes, with its header and directory entry |
|---|---|
| Post | 206 and its JSON; a reply or quote 112 more, and the URIs |
| Account | 590, its JSON and its profile record |
| List | 260, and 48 and the URI for each item |
| Like, repost or follow record | 270, the record and its JSON |

Segments hold up to a quarter more. The heap has the changes of the last 300 ms before the oldest pin, and their revisions.

## Result

`BenchmarkScale` with 3 million accounts, 3,000 readers of 400 follows and four processors, before the feed index. One run each, on a busy machine.

| Timeline | Locked objects: CPU µs, p99 µs | Pinned segments |
|---|---|---|
| No writes | 84, 274 | 99, 343 |
| Beside 8,000 commits/s | 90, 3,274 | 106, 458 |
| Compressed too | 152, 4,157 | 158, 511 |

The loss is that of slot hints. A reference used to remember where its target was, which readers wrote into cells. Cells now move and are immutable, so each
of 400 feeds cost a directory lookup. The feed index has since removed those lookups.
