# The identity barrier

## Problem

A commit may be applied only after a read of the directory that started after the commit arrived. That read is on the path of
every commit in every relay and view, so its latency adds to freshness, and its failure modes stall everything.

All figures are from a shared 32-core machine with a load average between 5 and 90. They are dominated by waiting, not by CPU.

## One read at a time, or pipelined

With one read in flight, a commit that arrives just after a read started waits for that read and then for its own.
`BenchmarkBarrierLatency` starts a barrier every millisecond through a proxy that adds 150 ms. The serial variant is the same
code with `maxReadsInFlight = 1`. Three alternating runs each:

| | p50 | p99 | Reads/s |
|---|---|---|---|
| One read at a time | 228-230 ms | 302-303 ms | 7 |
| Pipelined, starts at least 10 ms apart | 157 ms | 163 ms | 90 |

Pipelining is kept. It has three consequences:

- Responses overlap and arrive out of order. Comparing a response only with the entry that it was requested from is not enough,
  because the mirror may have advanced since. `mergePage` compares again with the mirror's current last entry.
- A completed read also satisfies every older ticket, so under load a single hung read delays nothing.
- During a large backlog, 128 reads would all fetch the same page. New reads wait while one goroutine pages.

The 10 ms spacing adds 5 ms on average under load and nothing to a lone commit. It was chosen for about 100 reads/s, and not tuned.

## Bursts of sign-ups

Pipelined reads each start at the mirror's last entry, so they download the same entries. In a network of 31 mirrors that was 10 KB per new
account and mirror, for entries of under 1 KB, all from the directory's leader. Slow pages timed out and were requested again, until
sign-ups fell to 60/s.

After a page of more than 16 entries or a read of over 1.5 s, reads are now serial for 2 s, and also until the first has succeeded. A serial
read cannot be overtaken, so it can be filtered by slot, which a gateway now does too. It goes to a member that each node draws at random,
and pages above 4 KiB are compressed.

| | Measured |
|---|---|
| Entries sent per operation, at a round trip of 100 ms, the start of the burst included | 1.3 to 1.4; ten reads would overlap |
| A page of 1,000 sign-ups whose accounts share a rotation key | 635 KB, and 169 KB with zstd |

The price is the serial row of the first table, 1.5 round trips instead of one, while the directory takes more than about 100 operations/s
at 150 ms, or 1,600/s nearby. The first version decided from the last page alone. A single small page then restarted the overlap, and a
partition received six times its share in one of six test runs.

Reads that fetch only the head's number while one read downloads were rejected by reasoning: during a burst each finds a newer head, and
waits for the download just as long.

## A restored or lying directory

Each read starts one entry early, and that entry must have the same sequence number, DID, CID and timestamp as the mirror's last.
Comparing only the head sequence number would pass a restored directory as soon as its log had grown back; the test covers a
restored log that is shorter, as long, and longer. The mirror keeps retrying and never resets itself, because it cannot know which
acknowledged operations the directory lost.

## Directory failover

The HTTP client moves to another member only after a timeout, so the timeout decides the stall. It is 400 ms plus three times the
last latency, and doubles after a timeout. Three directory processes, a barrier every 5 ms, longest wait after the fault:

| Leader | Longest barrier |
|---|---|
| SIGSTOP (4 trials) | 427, 433, 498, 529 ms |
| SIGKILL (3 trials) | 15, 22, 50 ms |

## The gateway, and a wrong first design

Partitions of one view share reads through one mirror, which answers `/export` from its recent entries after a barrier of its own.
The callers still validate everything. The extra hop waits for the gateway's next read, up to 10 ms (reasoned, not measured).

The first version ("Add the identity mirror, barrier, gateway and resolver", c31416b) avoided a failed gateway for 2 s and then
sent barriers to it again. That is right for a gateway that refuses connections, which is all that the test did. A gateway that
hangs stalled every barrier again after each 2 s, for a timeout that kept doubling. Now barriers stay with the directory, and a
background probe decides when to return. With the gateway hanging for 15 s, one run each:

| | Longest barrier | Barriers over 100 ms |
|---|---|---|
| Retry with real barriers | 3,229 ms | 894 of 2,337 |
| Background probe | 416 ms | 54 of 2,355 |

## Directories and DIDs that one read does not cover (reasoned only)

The reference directory sequences its export asynchronously, so each DID is also checked with `/log/last`. On a mismatch the mirror
could merge that DID's audit log, but the export would later deliver the same operations, some already nullified, and the change
list would need a second order. It waits for the export instead. This path is tested with a proxy that delays our own directory's
export, not with the reference server.

A `did:web` has no history, so a new mirror cannot know whether its key was ever on another host. It is always treated as reused.

A lease, which avoids the round trip, is compared in `barrier-or-lease.md`.
