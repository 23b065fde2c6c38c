# Recovery from an old or empty disk

## Problem

Raft assumes that a member remembers its votes and the entries that it acknowledged. A restored or replaced disk breaks
that, and nothing on the disk shows it. Reading etcd's Raft gave four distinct failures:

1. The member votes twice in a term, or accepts a leader that it had voted out.
2. It votes for a candidate that lacks an entry which the member acknowledged, and a committed write is lost.
3. The leader's `Match` for it never decreases within a term, so replication to it stays stuck.
4. A heartbeat carries `min(Match, commit)` as the commit index without a log check. Beyond the log's end the library
   panics. Within an old, divergent log it would commit the wrong entries.

## Options

The first three were only reasoned about.

| Option | Verdict |
|---|---|
| Rejoin under a new ID after every restart | A membership change needs a leader, so a whole-group restart cannot recover. |
| Do not vote until a ReadIndex has been applied | The same deadlock. It also lets the member acknowledge a deposed leader, which is failure 1. |
| A marker for clean shutdown | An old copy has the marker too. |
| **Ask the peers at every start** | Chosen. |

Before it starts Raft, a member polls the others (`recovery.go`):

- It takes the highest term and treats its vote in that term as cast (1).
- It takes the longest durable or committed log as its *vote floor*, and until its own log reaches that, it neither
  campaigns nor votes for a shorter log (2). It behaves as if it had that log, so a whole-group restart needs no special case:
  the member with the longest log wins and restores the rest.
- A leader whose `Match` exceeds the reported log starts a new term at once, which resets `Match` (3, 4). That costs one
  election round, and only after a real regression.

The first design used the peers' last entries, durable or not, as the floor. If the leader then crashed before its
fsync, two members could wait forever for an entry that existed nowhere. Durable entries suffice, because the new term
cancels the old acknowledgements of the others.

## Who must answer

Every majority that included the member must be represented. With three members that is both others: if A is an isolated
old leader, and B and C committed in a later term, a restarted B that hears only A would help A overwrite those writes.
So one dead member plus one restart is an outage until the third returns. No protocol avoids that with the disk alone (see the witness, below), and `--trust-disk` lets the
operator vouch for the disk instead. It is off by default because a wrong claim loses acknowledged writes silently.

With five, three recovered members including the leader suffice. One gap remained: a paused candidate outside those three could
still hold the member's forgotten vote. Candidates therefore ignore votes after three election timeouts, and this shortcut waits as
long. That relies on the rate of the monotonic clock, not on the wall clock.

## What the tests found

`TestHistoriesAreLinearizableUnderRandomFaults` passed its two default seeds at once. A longer run, of 30 faults per seed, stopped a member with
`tocommit(1275) is out of range [lastIndex(1140)]` in 4 of the first 18 seeds to finish. My wrong guess had been that the new term
covers failure 4. It does not when the leader has already stepped down: its term is unchanged, and heartbeats queued during the
partition reached the member's next process. Answering the poll now also empties that queue (fd48bc2, "Drop queued messages to a
member that has restarted"). After the fix, 36 seeds with 30 faults each passed, half with three members and half with five:

```sh
go test ./internal/storage/replication -run RandomFaults -first-seed 100 -seed-count 36 -fault-count 30
```

Planted bugs, each alone, show that the tests can fail:

| Planted bug | Caught by |
|---|---|
| No vote floor | Random faults, 2 of 4 seeds: a published event lost; members diverge |
| One answer suffices | `TestMemberWithOldDiskWaitsForTheMemberThatHasTheWrite`; none of 4 random seeds |
| The leader reads without ReadIndex | Random faults, 1 of 4 seeds: not linearizable |
| No fsync of the Raft log | Power loss at every write: acknowledged commands lost |
| No event log sync before a flush | Power loss at every write: the event log ends before the store |

## A witness in shared memory

Most restarts are of a process, not of a machine, and memory survives those. After each fsync of the Raft log, and before any
acknowledgement, a member writes the log's position to a file in `/dev/shm` (`internal/platform/witness`). If its disk is at or past that position, it
may start without the missing peers. It still polls them, so with all present nothing depends on the witness.

| The witness is found by | Flaw |
|---|---|
| The data directory's path | An empty disk starts its positions again, so an older copy that is put back later is "ahead". |
| The listen address | The same copy passes after a run on another port. |
| A random token that each start writes to the disk | Chosen. A start also removes the witnesses of its address, and all whose disk is gone, which bounds the files. |

A member with an old disk records nothing until it has reached its vote floor; otherwise a second restart would vouch for it. It is one `pwrite` per group
commit, not a mapping, which would be faster and could raise SIGBUS. Its cost was not measured. A witness cannot see a run on another machine.

## When the whole group may be old

Peers cannot help if a majority is old, and a host skipped its recovery from relays whenever it had peers. Now every group, of one member too, has a `Continuity`.

The first design confirmed the state with a log entry. It failed on paper: an old disk holds an old confirmation, a slow member cannot tell which one it must wait
for, and the previous release cannot apply a new kind of entry. Instead members exchange three counters that only rise (suspected, restored, recovered), at the start
of each message stream, so a leader knows of a suspicion before it counts that member's vote.

At first every member counted current disks at its start. A member with a witness that started first saw only its own, and made an ordinary restart of all
processes wait for the relays. Only a member without proof now does that.
