# A rolling restart behind nginx

With three upstreams in `deploy/nginx.conf`, a rolling restart failed 355 of 1,120 writes. `TestRollingRestartBehindTheSuppliedProxyFailsNoRequest` runs that file in a real nginx.

| Change, cumulative | Failed runs | nginx's log |
|---|---|---|
| None | 1 of 1 | "no live upstreams": one refused connection excludes a member for 10 s, and a restart takes one |
| `max_fails=0`, and idle connections closed after 300 ms | 1 of 4 | "Connection reset by peer" for seven requests at once |
| The node refuses connections before it closes its listener | 0 of 12, with 4,700 to 12,900 writes each | |

Closing a listener resets the connections that the kernel has established and the process has not accepted. Their requests are already sent, so no client may repeat a write.
`Connection: close` during shutdown makes that likelier, since every request then opens a connection. Direct clients had the same race.

| Option | Verdict |
|---|---|
| `proxy_next_upstream non_idempotent` | Repeats writes that did take effect. |
| A socket filter that drops SYN | Each such client waits a second for its retransmission. Not tried. |
| `SO_BINDTOIFINDEX` with an interface that does not exist | Chosen. New connections are refused at once, and queued ones can still be accepted. Where it fails, the listener is closed as before. |

With `max_fails=0`, a machine that is silent, as opposed to refusing, costs each request that is sent to it the connect timeout of one second.

## At a high load

With `-writers 256` (one run) and `-writers 512` (three), on one machine of 8 virtual processors, the eight restarts failed no read and none of 40,000 to 65,000 writes, at 3,400 to 4,200 writes/s.
