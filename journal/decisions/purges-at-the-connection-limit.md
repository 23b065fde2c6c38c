# Single deletes at the limit of connections

## Problem

A single delete waits up to 250 ms for others of its account, and holds a connection meanwhile. At 16,000 a second that is about 2,600 connections, and the client opens more
whenever the host is slow. With merged deletes as bulk work, other accounts were safe below the limit of connections. At the limit they were not: the host closed every connection after
one response, and each ordinary write then waited behind 4,096 connections of the purge in the kernel's queue.

## Options

`purge-single-connection-limit.yaml`: a host on three processors, 4,096 connections, and 16,000 deletes/s beside 2,600 other writes/s. One run each, on a shared VM whose speed varied
by a quarter between runs. No other account's write failed in any row.

| Design | Deletes/s | Deletes that failed | Other writes' p50, p99, ms |
|---|---|---|---|
| Bulk work only | 6,800 | 37% | 2,028, 3,666 |
| Refuse a purging account's deletes with 429 once deletes hold 3/4 of the connections. Close one in 4 of theirs, and no other. | 8,400 | 48% | 63, 289 |
| The same with one in 16. Near that limit, batches are live work of one tenant, and linger half as long. | 13,400 | 16% | 81, 829 |
| The same with one in 8, and the full linger | 13,600 | 15% | 92, 824 |
| Refuse from half of the connections, or from 3/8, while the node is nearly full | 7,600; 6,600 | 53%; 59% | 92, 1,526; 129, 1,142 |
| **Defer the purge's new connections** | **13,000** | **None** | **32, 277** |

I had expected refusals to empty the client's backlog, and with it the kernel's queue. But a refusal still reads, authenticates and answers a request, which is over half of a
delete's cost. The host spent its spare time on refusals, the queue stayed full, and a new connection of any other client waited for seconds.
Closing one connection in four also kept each from reaching the eight requests after which it left net/http.
That design is in the commit "Wait for the archive once per batch of deletes, and refuse a purge near the connection limit".

## Decision

Waiting is the only answer that costs nothing, so the excess waits, in a queue whose order the host chooses.

- A host takes every connection from the kernel. Above 3/4 of its limit it peeks at the first request. If that is a `deleteRecord` whose `Authorization` header has two others in progress,
  the connection is served only while an eighth of the limit is free. Every other connection goes first.
  While deletes hold under 1/32 of the limit, one is served every 10 ms regardless ([why](../bugs/deferred-deletes-starve-beside-busy-connections.md)).
- One in 16 of such sessions' responses closes its connection, so the deferred ones take turns. Other clients keep theirs.
- The header is hashed and not verified. So the rule costs no signature, and works on a follower, which does not know who is purging.

## Limits

- A deferred connection needs a descriptor. If the limit of open files, and not `--buffer-bytes`, is what bounds the connections, none is deferred, and only the rule for closing applies.
- A proxy's pooled connection carries all clients' requests, and is sorted by its first one.
- The deferred deletes are slow: p99 was 6.7 s in that run. After the purge they enter in waves, as idle connections are closed.
