# Further connections for a distant stream

## Problem

A relay that is 142 ms from a host never caught up on a large backlog. The question was whether socket buffers, windows or our own limits caused that.

A real server and client ran over a TUN device that delays each packet, with Linux's default buffers. One connection carried **21 MB/s** in every second, which is 3 MB in each round trip: the payload of the send buffer's
limit of 4 MiB. The receive buffer could grow to 32 MiB, and the subscriber did no work. So the limit is `net.ipv4.tcp_wmem`.

A view that reads a Mumble relay was never affected. It gets announcements when it is behind, and fetches the frames over eight connections. Relays and mirrors need whole frames.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| `SO_SNDBUF` | `net.core.wmem_max` caps it, usually at 208 KiB, and setting it turns off autotuning. Raising either limit needs privileges, on someone else's host. |
| One subscription for each slot range | Each needs its own cursor and watermarks. A relay compares one sequence with its host, and a mirror copies one. |
| Parallel ranges of sequence numbers | Each range pays a slow start, and a stream whose ordinary rate is above one window has no range to split. |
| **Lanes** (chosen) | The session sends some batches on other connections, and a marker of two bytes in their place. Nothing above the package changes. |

The subscriber opens six lanes once its connection has carried 1 MiB in each round trip while it mostly waited. The server uses them only after eight full batches in a row, since an idle connection
restarts slowly and would delay live commits. A lane that is refused is not used. One that breaks ends the subscription, which resumes at its cursor.

| 480 MB at 142 ms, one run each | MB/s in each second | Time |
|---|---|---|
| One connection | 1, 15, 21, 21, 21, ... | 24.0 s |
| Lanes | 1, 13, 8, 135, 128, 137 | 6.4 s |

The third second is the lanes' slow start. Each lane has a goroutine at both ends, because otherwise those starts would run one after another, and the kernel enlarges only a window that is being read.

**Cost.** Up to 3 MiB for each lane at the subscriber, for at most 16 sources, and the batches in progress within the server's memory budget. A standard peer has no lanes.

**Tests.** `TestDistantBacklogIsNotLimitedByOneWindow`, `TestBrokenLaneEndsTheStreamWithoutAGap`, `TestStreamContinuesIfItsLanesAreRefused`, `TestSlowSubscriberOpensNoLane`.
