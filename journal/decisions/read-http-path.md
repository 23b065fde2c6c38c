# HTTP and compression for reads

## Problem

net/http costs about 50 µs per 40 KB response: header maps, a goroutine that watches the connection, and two writes.
That is more than assembling the response. But a view also serves WebSockets, streamed bodies, profiles and the
web client on the same port, and fasthttp's adapter for net/http handlers can do none of the streaming.

## Options

1. net/http for everything (12b7921).
2. fasthttp for everything: rejected without building, for the reason above.
3. Both, connection by connection (3ddec46). net/http accepts; at the first read the connection is hijacked and
   served with fasthttp's header codec and one write per response. At the first request of another kind it goes
   back, with its unread bytes. Only heads that both parsers must read alike are served there, which a differential
   fuzz test checks. Browsers stay in net/http.

A query node on one core, saturated with 37 KB timelines by `mumble bench`, 60,000 accounts. Three alternating runs
on a shared machine (load 23 to 45), in order:

| Version | CPU per timeline |
|---|---|
| net/http | 91, 135, 167 µs |
| Hijacked connections alone | 126, 104, 100 µs |
| With the changes of [read-memory-latency](read-memory-latency.md) and [read-overload](read-overload.md) | 79, 81, 84 µs |

The medians differ by 31 µs, but the best run of net/http beat every run of option 3, so this measurement alone does
not prove the gain. An earlier pair on two cores gave 228 and 195 µs. In the final profile, system calls are 38%
and parsing the request 4%.

The cost: a read that waits does not notice that its client has gone, until its own timeout.

## Compression

A page of 36.7 KB from the load generator's population, two runs each:

| Method | Time | Size |
|---|---|---|
| gzip, level 1 | 92 µs | 9.7 KB |
| zstd, fastest | 114 µs | 9.0 KB |
| zstd without entropy coding | 104 µs | 12.1 KB |
| Each item deflated ahead of time, at level 9 | a copy | 19.1 KB |

Reusing compressed fragments was the hoped-for design. The last row is its upper bound, since real fragments are
smaller than items: most of the redundancy is between posts, and it gets half the ratio. It was not built.

gzip doubles the CPU time of a timeline, and is a loss on loopback, where the kernel needs under 1 µs per KB. On small
machines whose network cost about 15 µs per KB, it should save about 400 µs of that page for its 92 (computed, not
measured). So the default compresses for clients that are not on loopback; `--compress` overrides it.

### An encoder of our own

The library's other levels do not help: on 40 author feeds of 36 KB, levels 1, 2 and 4 took 121, 124 and 188 µs for 6,759, 6,696 and 6,604 bytes.
Commit 46f331a, "Compress responses in one pass, with codes from earlier responses", writes each token at once, with Huffman codes built from a
sample of earlier responses. On a shared machine:

| Version | Time | Library at level 1, in the same run | Size |
|---|---|---|---|
| First, with the output slice in the bit writer, which Go then keeps in memory | 223-252 µs | 113-129 µs | 6,750 |
| The bit writer in registers | 85-118 µs | 107-131 µs | 6,750 |
| The hash table cleared for each input, which removes an unpredictable branch | 52-74 µs | 91-125 µs | 6,705 |
| Skipping ahead after 8 bytes without a match | 41-44 µs | 99-104 µs | 13,640 |

The third saved about 45 µs per timeline. It was removed again (4df8754): a DEFLATE encoder is not particular to this product, and its codes carry statistics
from one reader's response to another's.

## Response buffers

Half of what a query node allocated was response buffers that grew again from nothing, because a read that waited for a revision dropped its own. A
read now takes a buffer from a pool for each assembly (10a1536). At 2,000 reads/s and 1,500 commits/s the node allocated 7 MB/s instead of 32, one run each.
That matters for the tail: it sets how often a heap of gigabytes is marked.
