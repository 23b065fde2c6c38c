# A follower refuses for an overloaded leader

## Problem

Behind a proxy, most writes reach a follower, which forwards them. `BenchmarkOverloadThroughFollowers` gives a leader one processor, and its followers
12,000 clients that repeat each write at once. With 1,000 clients the leader acknowledges 1,800 to 3,000 writes/s. Other work kept the machine busy, so all figures are noisy.

## Attempts

Each limits a follower's forwarded requests to what the leader completes in 500 ms, fairly by token, for 10 s after a signal of overload.

| Signal | Clients | Writes/s with the limit | Without |
|---|---|---|---|
| A 503 from the leader | No timeout; every write counts | 2,455 | 2,369 |
| Any request takes 1 s | No timeout; writes within 2 s count | 2,684; 1,294 | 0; the leader was deposed |
| A request fails or is abandoned after 1 s, or takes 5 s (chosen) | Timeout of 2 s | 1,444; 1,980 | 58, with a change of leader earlier in that run; the leader was deposed |

The first attempt gained nothing, and its benchmark hid the fault by counting late answers. Requests probably wait in the tunnel, before the leader's scheduler,
so the leader refuses few, and a cancellation arrives behind the request that it should have stopped.

The second refuses a burst that the leader's own queue of 5 s absorbs. The third starts only when requests already fail. It keeps 62 to 67% of the goodput
at 1,000 clients, which misses the goal of 90%; the cause was not traced.

Clients also left a leader after a 503, so their retries came through a follower, which costs the leader more. They now stay with a member that names itself as the leader.

## The window lapsed

By reading, the limit ended 10 s after the last late request, although the window was still refusing thousands. The tunnel then flooded until requests failed again. A full window
now prolongs the limit. On machines of 8 virtual processors, which the clients and followers shared, 12,000 clients then kept 90, 82 and 71% of the goodput of 1,000
(2,208 of 2,462, 2,333 of 2,861, and 1,673 of 2,366 writes/s). The old code was not run on those machines.
