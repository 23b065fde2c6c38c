# Overload of a query node

## Problem

At twice its capacity a node must keep 90% of its goodput, refuse the rest, and keep ingesting. Two things make the
usual limit on concurrent requests useless here.

- A read takes under 100 µs and never blocks, so there are never more in progress than processors. The excess waits
  in the kernel, because a busy Go runtime hardly polls the network. Relay streams and change feeds wait there too.
- A refusal costs perhaps a third of an answer, mostly in system calls. Refusing half of the requests at once would
  leave about half of the goodput (reasoned). To keep 90%, a refusal would have to cost a tenth.

## Options

**Reserve processors** (3715f2e). Reads use three quarters of them, so the rest poll the network and the excess
reaches a queue of our own. On two cores the node then used 1.3 to 1.4, and waking the idle one for each queued read
took about a fifth of the CPU time. On one core it does nothing.

**Pause when sockets wait** (e531fb4, chosen). Every 5 ms a byte is written to a pipe, which becomes ready behind
every socket that is ready already. If it is not read within 10 ms, no read starts until it is. All processors then
receive requests and ingest, and none idles.

In both, a queued read of an overloaded node waits up to 250 ms before it gets 503 with `Retry-After`, and the queue is served
newest first. The wait is what protects goodput: a connection can be refused only four times a second. A client that
opens connections without limit defeats it, down to the figure above.

## Measurements

One core, 37 KB timelines, 1,024 connections, shared machine.

| Offered | Answered | Memory |
|---|---|---|
| 15,000/s, three runs | 12,200-12,800/s | 538-548 MB |
| 27,000/s | 13,300/s | 526 MB |
| 13,000/s, and then 27,000/s, later | 10,700/s, and then 11,200/s | 529, 493 MB |

These count answers; the load generator queued the excess for its connections, so its latencies were seconds.

With the indexer in the same process, on that one core, and 400 commits/s: at 2,000 reads/s a commit was applied 21 ms
after it was signed on average. At 24,000 offered, of which 9,600 were answered, it was 44 ms, 99% within 128 ms, and
all 400 per second were applied.

## Refusals below capacity

`peak.yaml` had 0.275% of its reads refused, and one node refused 3% at 60% of its capacity. At first, a node counted as overloaded once its queue was
50 ms old. After any pause it then served new reads first, and the backlog timed out although there was capacity for it. A node is now overloaded only if
its queue is full, or is older than 250 ms and has not shrunk in half a second. Until then it serves in order, for up to 1 s (82bdb14).

A whole view on one core, gzip on, 200 commits/s, on a shared machine, one run each:

| Load | Before (c6242db) | After (8b973a2) |
|---|---|---|
| 2,500 timelines/s for 22 s, with three SIGSTOPs of 400 ms | 2,781 refused | None refused; the median was up to 350 ms for one or two seconds after each |
| 6,000/s for 8 s, about twice the capacity | 2,150-2,830 answered in each second | 2,230 in the first second, then 2,730-2,940 |

The cost is that refusals start about a second later. A last step of 12,000/s is left out, because its excess queued in the load generator.

A second suspect was found by reading. A response counts toward the limit of unsent bytes with its whole buffer, and the threads of a hot post grew every
pooled buffer to about 1 MB, so some 130 concurrent responses reached the limit. Large buffers now have a pool of their own. `query_refusals_total` names the limit
that refused a read. `peak.yaml` was not run again for this entry, so which cause dominated there is not known.

## Not solved

A queue after the node's `write` is invisible to it. On small machines whose network was a tunnel in user space, an
earlier version lost 30% of its goodput to timeouts without refusing. Compression shortens that queue; nothing detects it.
