# Faults are injected from outside the daemons

## Problem

The workloads need partitions, a replaying relay, lost commits and a host that keeps signing after a migration. They
must run unprivileged in CI, against any version's binary, and each fault must be shown to have happened.

## Options

| Need | Chosen | Rejected (reasoned only) |
|---|---|---|
| Partition and delay | A TCP proxy at each node's public port. It finds the source of a connection by the process that owns the port in `/proc`, so both directions are cut. | Network namespaces need root. A proxy per pair of nodes fails because hosts and members are learned from the network. Cutting only inbound connections leaves a leader able to send. |
| Lying relay | A server at the real relay's port with its own event log, built from the product's `eventlog` and `stream` | Rewriting frames per connection cannot insert or replay events and still honor cursors. |
| Stale host | The real host, reading a directory proxy that conceals the move, while the account moves from a backup | A fake host would need its own repository, stream and audit endpoints, and would test that imitation. |
| Which repositories were fetched | A proxy in front of each host records the DIDs | The view's own counters would be trusting the code under test, and name no DID. |
| Invalid directory operations | The proxy multiplies sequence numbers by 1,000 and inserts entries between them | An entry at head + 1 collides with the next real one, which a mirror rightly treats as a restored directory. |

The proxies exist only if the schedule needs them, and the generator's own requests bypass them. Their CPU time counts
for the generator: 253 µs per request in a replay run, against about 100 µs without faults.

Commits are withheld by record path, chosen before the write is sent. A revision would be known too late, because a
frame can reach the relay before the acknowledgement reaches the client.

The damaged set is exact only for replay, withholding and migration. After an outage any repository may rightly be
fetched, so those runs report the count and leave fetches out of the history.

## What the workloads found

- Snapshot repair deadlocked when four views fell out of a relay's retention while 100,000 accounts were loaded on 40
  hosts: 46,496 repairs were pending and none progressed. Each batched request held the memory budget of its finished
  snapshots while it waited for more. The quick workloads, with two hosts, could not show it.
- Every restart of a relay or view took 3.1 to 3.3 s, even with nothing to catch up, because readiness waited for the
  audit's grace period.
- A mistake of the schedule itself: a fault that waited for its service's turn restored a disk that was 0 s old. The
  evidence line showed it. The age now counts from the copy.

## On many machines

The proxies lived in the one benchmark process, so a network that spans machines could have none of the three failures. Since
8906e90 the lying relay and the stale host's lying directory are nodes of the topology, on one machine too.

| Need | Chosen | Rejected (reasoned only) |
|---|---|---|
| Which commits to drop | Two spare bits of the record key's clock identifier: drop the creation, drop the deletion. The relay needs no state, and a restarted one drops the same commits. | A seeded function of the DID needs the relay to know the population and the start time, and cannot say which of an account's commits. Registering each path costs a round trip to three sites before each of 40,000 writes. |
| When to replay, forward and conceal | Procedures of the lying node, which change only its own output | A node that follows the schedule by its clock would also need the DID, and would conceal the move at a fixed time instead of after the backup. |
| Which repositories were fetched | The views' own counters, as one count per view | A proxy in front of 1,200 host members doubles their traffic. On one machine the proxies remain, and name the DIDs. |

The counters cannot show that no undamaged repository was fetched, only that a view fetched no more than were damaged: 157 for 200
in the rehearsal, of which 50 need no fetch. The lying directory now hides the directory's members, so a stale migration works with a
replicated one. A run with `--binary` needs a version that has the two tools.

A replay of 20 minutes at 8,000 commits/s would be 9.6 million events and about 20 GB for each subscriber, more than the machines'
network carries in the time of the run. The large workload replays about 1.4 million, as many as the 20 minutes of `replay.yaml`.

Once, on a saturated machine, the migration of `combined-quick` took 11 s, met the scheduled kill of the directory and ended there.
The injector now resumes it, as a user would, and counts `migrations_interrupted`.
