# Splitting partitions, and feed positions

## Splitting and moving

A partition must be split or moved while it serves, without fetching from hosts, and no revision or sort key may change.
The rejected options were reasoned about, not built.

| Option | Verdict |
|---|---|
| Clone the store, then delete the other half on each side | Entries are keyed by list and not by source, and counts mix sources. Each side would count twice until its purge had ended, and could not serve meanwhile. |
| Copy a snapshot, and let the new partition catch up from the relays | Records with a future `createdAt` would get other sort times, and nothing says when the copy has passed the original. |
| Copy through fills, follow the source's change feed, then retire the source | Chosen. It needs no new read path, and takes the bulk-load path of a backfill. |

The source is always replaced as a whole, so it never purges, and a split needs machines for both halves. Its
retirement is a command in its own log. That fixes its final offset and its relay and audit cursors, which the
successors take over. A retired partition names its successors, which is how query nodes find them.

Copying and following are one merge (package `scan`): a page read at offset Q is delivered after the changes up to Q,
and changes to repositories beyond the copy's cursor are dropped. So a long copy needs no feed retention. An account
created between listing a range and reading its pages would be lost by that rule, so each fill lists the accounts again
in the same snapshot. `subscribeChanges` uses the same merge for its backfill.

## Offsets after an old disk

A single-member partition that is restored from an old disk gives offsets that readers have seen to other changes.
Skipping to the wall clock, as a relay does, fails if the clock steps back. A new feed ID at every start is safe, but
would send every `subscribeChanges` consumer a full backfill after each restart. So a restart of the whole group renews
the ID and records where the former feed ended: a position is valid only up to that offset.

The test for this also showed that the engine reported readiness while the changes that had caught it up were still
queued, so a restored view answered with old state for a moment (fixed in 03f8fe8).

## Identity age on a follower

A heartbeat through the Raft log would cost an fsync ten times a second, and a lagging follower could not tell how old
one was without comparing clocks. Instead a follower asks its leader for an offset and an age, counts the age from the
start of its own request, and reports it once a reader has reached that offset.

## Failover

A fill goes to a random member, and also to the next after 60 ms without an answer, at most 50 times a second, so that a
partition that is merely slow does not get three times the load. A feed moves on after 600 ms without a heartbeat.

Two partitions of three members, two query nodes, 1,500 accounts, 370 writes/s and 400 reads/s, on the shared machine;
one run, with no failed read in these windows and no violation in its history:

| Fault | Read p99 | Slowest read | Freshness p99 | Slowest freshness |
|---|---|---|---|---|
| Leader killed | 7.6 ms | 37 ms | 46 ms | 142 ms |
| Leader paused for 4 s | 6.0 ms | 1,004 ms | 2,263 ms | 2,417 ms |
| Follower paused for 4 s | 8.7 ms | 63 ms | 78 ms | 108 ms |

A paused leader therefore breaks the 2 s promise briefly. The run also cut a leader off, and 417 reads failed over 5 s,
but that figure says nothing about failover: the fault injector stalled every node's connections, not only the leader's.
