# One scheduler per node

## Problem

Hosts, query nodes, indexers and the sync engine each inferred overload from their own timers: a decaying count per account, a
queue trend, a slow-batch throttle, a bulk window and a shedding rule. None knew of the others, and no values suited two
workloads ([purge-margin.md](purge-margin.md)).

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Strict priority | A saturated view never finishes a repair. |
| Round robin by request | A request of 2.7 CPU-seconds counts like one of 100 µs. |
| A token bucket per tenant | Needs a rate per machine and workload, and wastes idle processors. |
| **Hierarchical fair queuing by measured time** | One weight. Its times derive from the read and freshness targets. |

Plain start-time fair queuing advances its clock only to the start of the work in service. With a stream of accounts that each
write once, that clock stands still: a backlogged account starves, and no entry can be forgotten. The clock therefore advances
by each cost divided by the active weight, and is capped so that one expensive sibling gives the others no credit against a new one.

Go has no priorities, and a busy runtime polls the network only every 10 ms. The pipe probe of
[read-overload.md](read-overload.md) is kept as the one signal of load that holds no turn.

Memory and connections use one rule: a tenant never holds more than is free. So n greedy tenants leave 1/(n+1), with no limit
per tenant to configure.

## In virtual time

Four processors for 2 s (`machine_test.go`):

| Load | Result |
|---|---|
| Reads and commits need 2.4 processors; a backlog offers 20 | They wait at most 0.55 ms, and the backlog gets the other 1.6, within 5%. |
| One account offers 20 processors; single writes of others need 3 | Those wait at most 0.16 ms. |
| One tenant's requests cost 4 ms, and another has unlimited accounts | Each gets 1.8 processors. A third waits at most 3.7 ms. |

An uncontended turn costs 240 ns.

## Wrong guesses

- The first version limited background work by a count of workers. But most of a bulk commit's cost comes after its
  verification, in storage. Turns now carry an estimate of that cost, and background work gets only its share while the poll is late.
- A late poll paused every class, as the former gate did. On 30 machines, a view's backlog made the poll late and so paused
  the reads, of which 0.2% failed. Each foreground class now keeps its share.
- Fills, resumed reads, and later apply and compaction, were put in the live class because it has a guaranteed share. Each new tenant reduced the share of the others, and twice a saturated view
  applied fewer commits than arrived ([deferral.md](deferral.md)). Fills now have their own class, and the live class has the weight of reads and fills together.

A read that waits over 5 ms for its turn also limits background work to its share for 100 ms, because the cost of bulk work arrives after its turn. That was not measured by itself.
