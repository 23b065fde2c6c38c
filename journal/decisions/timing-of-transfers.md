# Transfers are timed by the bytes that they move

**Problem.** The client library, `archive`, `logarchive`, `blobs` and the roles each had a timeout, three of them from an assumed 256 KiB/s. A review showed that together they needed
550 KiB/s, and that a slow completion or a brief error restarted a snapshot of any size.

| Option | Result |
|---|---|
| Raise the deadlines | Rejected without a trial: any rate has a slower link, and a hang is noticed later. |
| Only the stores have timeouts | Rejected: callers need different ones (10 s for the `restore` command, 20 s for the log), and the simulation's store has none. |
| **A stall timer in the context** | Chosen. The caller names the silence that it accepts, and the store restarts every enclosing timer when bytes move. |

The last bytes of a request are invisible in the buffers of sockets and proxies, so the silence after them is extended by the body's size at 128 KiB/s.

The store repeats a step only of a transfer that has begun: a part, the completion, or a range. A first request still fails after the library's three quick attempts, because
a caller must learn of an outage within a second.

Equal parts of 8 MiB would limit an object to 80 GB, and a snapshot's size is unknown at its start. So the part size comes from the largest snapshot so far, failed ones included.
