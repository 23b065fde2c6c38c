# Timeouts and pauses

## Problem

A virtual machine that stood still for 7 to 10 s failed requests although every process was healthy. The monotonic clock runs on through a pause, so each timeout
expires on resumption, before any peer can answer.

| Symptom | Cause |
|---|---|
| 502 `OutcomeUnknown` while a leader restarts | Any of six timeouts: the drain, the question to each member, the silence of a former leader, the tunnel's ping, a former leader's proposals, and the age of its leadership, after which it asked nobody. |
| The same | A request that the leader's GOAWAY showed to be unprocessed counted as unknown. Found by reading. |
| 503 "cannot reach a leader" | The 5 s of a read barrier or a forwarded request. |
| "flush store: context deadline exceeded" at exit | The final flush only shortens the next start, but its timeout was an error. |
| `purge-quick` lost 4 writes to "connection lost" | The load generator retried after EOF, but a body of several writes gets EPIPE instead. The host had probably closed connections whose first request was 10 s late: the 8 small writes that were retried match the 8 that took about 11 s or more. |

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | Slower failover, and a longer pause defeats them. |
| A goroutine that detects pauses, and a corrected clock | Wakes an idle process several times a second, and is global state. |
| Extend a timeout that fires late | Misses a pause that ends just before the deadline. |
| **A timeout is 8 consecutive timers** (`activetime`) | A pause of any length consumes at most one. There is no shared state, and a request that ends within the first step costs one timer, as before. |

Every connection of a node has such deadlines. They do not help if only the peer is paused, or if one thread is starved while timers still fire.

## Results

`TestPauseDuringTheLeadersShutdownFailsNoForwardedRequest` and `TestWriteOfAnySizeIsRetriedOnAConnectionThatTheServerClosed` failed before the change with the two symptoms.
Afterwards the tests of `replication` (twice) and `host` (once) passed with ten pauses of 11 s each, and the restart tests passed nine times on one core with 42 such pauses in all.

Except in the tests of a handover, groups now wait 60 s for a leader instead of 5, because an election on a starved machine can take longer. That exposed a bug which retries had hidden: a read
barrier that began while a group of one was forming was never sent again, because such a group stops its clock.

With all their processes paused for 10 s at random, the 18 quick workloads passed (29 pauses, five workloads at a time), and so did `test/replication`.
