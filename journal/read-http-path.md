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
