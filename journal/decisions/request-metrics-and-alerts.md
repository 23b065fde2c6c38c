# Requests are counted in fixed arrays, and alerts are tested with their real durations

**Problem.** Only a view had metrics of requests, and no role had one for readiness or its version.

| Option | Result |
|---|---|
| The Prometheus library's HTTP middleware | It wraps the response writer, which ends the path without allocations that `fastconn.Send` selects by type. Not built. |
| Count the errors that handlers return | Misses a view's reads, proxied and forwarded responses, which write their own status. Not built. |
| The two existing response writers report their status, and each route has an array of atomic counters | Chosen. Routes are fixed at the start, so no client can add a series. |

`go test ./internal/platform/daemon -run '^$' -bench RequestMetrics -cpu 1,8 -count 3`, with an empty handler and no allocation, in ns per request:

| | Without | With | With, 8 processors on one route |
|---|---|---|---|
| A view's read, which is only counted | 57 to 59 | 107 to 109 | 117 to 119, against 10 |
| A write, which is also timed | 61 | 310 to 314 | 195 to 200, against 10 |

The last column is the rate of one contended cache line: 5 to 8 million requests a second, far above a node's. The whole path was not timed with and without them.

**Alerts.** `scripts/test-alerts` uses the shipped rules and the 15 s interval, with Prometheus 2.42. It takes over three minutes and depends on the machine's speed, so CI only checks
that every metric of the rules and the dashboard exists. In one run, the alerts fired after 41 s (no leader), 72 to 83 s (archive, disk, relay, member, view, mirror, node down) and 123 s (1% of
requests). A healthy network with one restart fired none in three minutes. The window of failed requests, one minute, is shorter than its `for`, so that the burst of one failover cannot fire it.
