# A probe before each proxied request

nginx without its commercial module learns that a node hangs only from a request that times out. A write must not be repeated after that, so it must not be the request that finds out.

| Option | Verdict |
|---|---|
| A short `proxy_read_timeout` for reads, with a retry | Not tried. Writes still hang, and a slow export or transcoding is repeated on every node. |
| `max_fails=1`, with each member repeated as `backup` | Not tried. The request that tests the node again after `fail_timeout` can be a write, and a 503 counts as a failure. |
| `least_conn` | [Tried earlier](../bugs/proxy-keeps-client-on-paused-member.md). It bounds the hung requests, and does not prevent them. |
| A probe, and then `proxy_pass` to the address that has answered | Not tried. It loses the pool of connections, and the next attempt after a refused connection. |
| A probe and the request share a hash key, which changes after each failed probe | Chosen. It needs no state, and also keeps a view's readers on one node. |

A first version used two internal redirects for each probe. It exceeded nginx's limit of ten during a rolling restart, and failed requests with 500. Now eight probes can fail, after which the request is sent anyway.
With one of three nodes hung, about 1 in 20,000 requests selects it nine times.

## Cost

Processor time for each `describeServer`, in three alternating runs of 8,000 requests on 4 connections. The machine had a load average above its 32 cores, so both columns are high.

| | nginx, µs | Host, µs |
|---|---|---|
| Without the probe | 66, 81, 79 | 129, 174, 158 |
| With it | 123, 111, 120 | 280, 240, 274 |

A proxy of one node gains nothing from the probe, and the file says which line to delete.
