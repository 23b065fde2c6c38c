# The CPU time of a read

## Problem

The targets were half the first release's CPU time per compressed read of `realistic.yaml`, and 250,000 reads/s at a p99 under
50 ms within 35 cores. **Both are missed: 0.75 to 0.82 times, and 53 to 63 ms with 56 to 60 cores.**

## Against the first release

Three alternating pairs on each of three machines of 8 cores, each of which ran the whole network. The query node had
four processors, and 5,000 reads/s were offered. The first and third machines were overloaded, and two runs of each version failed reads there.

| Machine | bbd5010, µs | 78fb4a6, µs | Ratio of the medians |
|---|---|---|---|
| 1 | 425, 418, 396 | 302, 360, 314 | 0.75 |
| 2 | 359, 361, 354 | 295, 294, 293 | 0.82 |
| 3 | 402, 401, 408 | 303, 294, 321 | 0.75 |

Responses grew from 5.4 to 5.8 KB. With two processors both versions saturate: bbd5010 answered 3,000-3,600 reads/s at 395-473 µs, and
the new one 4,400-5,000 at 261-306 µs.

## Where the time goes

From the profiles of those nine pairs, per offered read. The bounds are estimates for a mean response of 25 KB before compression.

| Part | bbd5010, µs | Now, µs | Bound |
|---|---|---|---|
| Compression | 130 | 37 | 12, at 2 GB/s |
| Assembly | 98 | 77 | 20: about 1,000 cache lines from memory, five at a time |
| Reading and writing sockets | 37 | 39 | The same, with one call each |
| Fills and the change feed | 30 | 33 | Falls with the rate of reads |
| Go's scheduler | 9 | 15 | Falls with the load; it was 38 with 8 processors |
| First touch of heap pages | 15 | 12 | Ends when the heap stops growing |
| Verifying new tokens | 13 | 9 | The same |
| The rest, mostly HTTP headers and allocation | 41 | 63 | 10 |

So about 100 µs is conceivable, but no part is above 27%. Even free compression would leave 0.66 times.

## Changes

**A timeline reads one cache line of a followed feed** instead of three, unless the feed can contribute to the page. Adding and merging the feeds went
from 27 to 16-22 µs per read in single profiles.

**Reads are back in fastconn.** It was to stay only if it gained 15%, and had [gained 2 to 12%](response-compression.md) beside the slow encoder. With the new encoder, a query
node of 8 cores on its own machine took 474 and 401 µs with net/http, and 365 with fastconn, each after a restart. That is 9 to 23%, from one run of fastconn. The run
with 401 µs made half as many fills and touched no new heap pages in its profile, so the comparable pair is the one with 23%. net/http starts a goroutine for each request, writes a
response above 4 KB twice, and resets deadlines several times. The read path has no code of its own for this: fastconn calls the ordinary handler. As in the first
release, a read that waits does not notice that its client has gone.

Not built: the encoder in assembly, which we estimated at 4%.

## One large view

d35fb5b, `scale-out.yaml` shortened to 4 minutes, on 20 query nodes of 8 cores and 9 indexers of 6, without mirrors, from 20 load generators. It ran once. No read failed and no answer was wrong.

| Seconds | Reads/s | Read p50, p99, ms | Cores of the query processes |
|---|---|---|---|
| 150-180 | 260,200 | 10.6, 63.4 | 59.9 |
| 180-210 | 260,400 | 10.0, 60.5 | 58.5 |
| 210-240 | 260,400 | 9.6, 52.8 | 55.9 |

The caches were still filling. At 104,000 reads/s the same nodes used 37 cores, so a further read costs 120 µs, and 1.2 cores per node do not depend on the rate. That suggests
few large nodes, which the tunnel between these machines cannot feed.

## Memory

With `--cache-bytes 384MiB`, less than `realistic.yaml` uses, a query node peaked at 1,164 MiB resident, against a heap limit of 1,088 MiB. No read failed, and
read p99 was 30 ms. bbd5010 peaked at 1,144 MiB, with 140 ms. One run each.

## Unexplained: views at the peak load

Views used [11% more CPU time](../measurements/peak-after-the-overload-redesign.md) than in the first release. We guessed net/http, whose cost matched the difference. That was wrong, or something else has replaced it:
at af05779, with fastconn and a new search index, a shortened `peak-short.yaml` took 12.7 cores against 11.4. Read p99 was 170 ms against 53, but that machine was contended, and
both generators were over 10 ms late. In two earlier pairs with one view, the view took 22% more, and so did its system calls and its assembly of responses, which had not become
slower in a query node. Only seeks and insertions in the store grew more, by half. The next suspects are therefore the store's additional keys, and the two counts that each account's fill now reads.
