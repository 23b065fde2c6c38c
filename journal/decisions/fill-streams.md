# Fills keep their connection

## Problem

A fill was an HTTP request. With two partitions and 9,000 reads/s a query node made 1,000 calls a second, and an empty call took about
100 µs. Each also opened a snapshot and read three rows from it, which was 6% of the indexers.

## Options

| Option | Verdict |
|---|---|
| One multiplexed stream per member | Needs request numbers, a reader goroutine and flow control, and a large response delays the others. Not built. |
| HTTP/2 | The same machinery, with more per call. Not built. |
| **A pool of upgraded connections, one fill at a time on each** | Chosen. The caller writes and reads on its own goroutine. Canceling closes the connection. A cache has at most 11 fills in flight. |

The upgrade is offered by an ordinary fill. An earlier release or a proxy ignores the offer and answers as before, so there is no
negotiation, and no state about which member supports what.

## Result

`BenchmarkEmptyFill`, five runs on a busy machine: 86 to 124 µs by HTTP, and 10 to 18 µs on a stream.

Cheap calls suggested pacing batches at 1,500 a second instead of 600. In `viral-thread.yaml` that made 2,270 calls a second for about three cells each. Each still
opens the store's iterators, so I went back to 600, by estimate and without a comparison.

A fill now opens a snapshot only if no other has in the last 100 ms, or no retained one is recent enough. A state that could be served 100 ms ago
is as valid as a response that took that long to arrive.
