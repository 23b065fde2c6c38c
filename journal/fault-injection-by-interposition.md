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
