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
So one dead member plus one restart is an outage until the third returns. No protocol avoids that, and `--trust-disk` lets the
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
