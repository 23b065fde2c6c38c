# Starting with a record outside the disks

## Problem

A member knew only its disk, its flags, its peers and a witness in memory. An empty disk was the same input as a first start, and an old disk the same as
a reboot. So a single node served its former machine's state, a first member founded a second group, and the survivor of a lost majority published
other events under sequence numbers that had been used. The service's record and the end of its [archived log](log-archive.md) are the missing input.

## Design

`startup.Decide` is a pure function of the disk, the record, the peers and the flags. A table covers a sole voter. For a group of three, a model
enumerates all 729 combinations of disks, and checks that the members agree, that at most one restores, and that a complete group waits only if it is empty.

### The lease

| Option | Result |
|---|---|
| The holder renews an expiry | By calculation, a lease of a few seconds takes 1,800 writes and about 1 MB an hour, and compares two wall clocks. |
| **A contender sets an expiry, and the holder removes it** | Chosen. The holder only reads, once a second. The contender waits 3 s on its own monotonic clock. |

A start after a power loss always waits those 3 s, even if the holder died long ago. A clean shutdown releases the lease. Safety rests on the fence, not on that wait.

### A lost majority

Raft elects the survivor and commits its tail before anything can look at it. So the restore has to happen while Raft is stopped, also on a survivor that never restarted.

| Option | Result |
|---|---|
| Feed the archive to Raft as a leader of a new term | Not built. The restore command has no running Raft, so there would be two paths. |
| An empty member restores, with a snapshot from the survivor | Not built. It needs a second case for a survivor that has not started. |
| The survivor exits, and restores at its next start | It depends on a supervisor. |
| **The survivor stops Raft in its process, and decides again** | Chosen. It checks only while it has no leader. |

My first plan discarded the survivor's uncommitted tail in every case. That breaks the promise for one lost disk: after a power loss, an empty disk beside an honestly lagging one
looks like a lost majority, and the third disk's tail has acknowledged writes. Keeping the tail in every case lets an unacknowledged write displace one that relays have.
The tail is now discarded only if a majority is empty. Otherwise it is appended again after the jump of the sequence numbers. Neither case reuses a number.

### Disks at the archive's end

They count as current, so a reboot waits for no relay. I first took that to need no further step. In about one seed of 300, the simulation rolled every disk back to a copy from the last 400 ms, and
the group reused sequence numbers and forked over commits that relays had. Any start without a proof is now a suspected rollback that the leader resolves itself. It asks the role
for up to 2 s whether a relay is ahead, and skips the reserved numbers in either case, before it releases any prepared command. Each skip takes about 2^37 of the 2^53 numbers.

Two copies of a sole voter's disk would write different entries with the same term and index, which the archive could not tell apart. So such a start also takes a new range of terms.

### Proofs that the record adds

A clean shutdown is written to the disk and to the record, and the next start removes it from the record before it votes. That replaces the witness across a reboot, so two of three members
serve. After a power loss, a member still needs both others.

## Mistakes

- The incarnation was set only by its log entry. Members that joined a restored one while it still applied 11,000 entries got a snapshot of the former incarnation, and stopped as replaced.
  Tests with short logs passed. A group now starts with the last incarnation in its founder's log.
- A failed self-restore left a partial state, which `mumble restore --at`, the remedy that its error names, refused to replace.

## What could not be deleted

The plan was to delete the witness's note of the membership, the wait for unknown callers and the marker of a diverged disk. The record makes the first two redundant only for a registered host or
directory. Indexers have no log archive, and `--no-archive` remains, so deleting them would have brought their bugs back. The marker now also keeps a replaced process from taking the lease back.
For those services, the manual lists the remaining cases as limits. The package has grown from 7,700 to 11,200 lines.
