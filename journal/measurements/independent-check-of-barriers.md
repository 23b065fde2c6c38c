# Independent check of identity barriers

## Problem

Barriers became quorum reads, with relayed barriers and local witnesses as further paths. Each could miss an acknowledged
identity change for a few milliseconds. The test in `test/independent` makes one migration, and learns of its
acknowledgement by polling, so it would rarely hit such a window.

## Method

`test/stalecommits` simulates the accounts, two standard hosts and an unfiltered relay with indigo. One goroutine submits
an operation to a random member and, when the 200 arrives, signs four commits in the former epoch: at once, and after 5, 35
and 155 ms. The order needs no clock. The first commit extends the head that the views have shown, so only the identity
makes it invalid; the report counts each such case as a *race*. The changes alternate between a rotation, a migration with a
new key, and a migration that keeps the key and the head. `subscribeChanges` records every step of every view, and a
`listRecords` follows each stale commit. Any revision or record that is not from a valid commit is a violation.

The product's own hosts and `mumble account migrate` are not part of this check; `test/independent` covers them.

## Does it catch a broken barrier?

Variants built with `go build -overlay`:

| Variant | The test on one machine (quorum reads, local witnesses) |
|---|---|
| A ticket accepts a read that had started before it | 255 and 151 violations, at all three views |
| A relayed barrier reads the relay's copy without a challenge | 249 and 144, all at the view without the directory |
| One vote counts as a majority | **Not caught.** The test never isolates a member that still answers. |

The runs in three sites therefore had a fourth view with the last two defects, as a control.

## Three sites

Commit 1f43684 on 17 virtual machines with 98 cores. Each site has a directory member, a host, a relay, a view and a recorder;
round trips are 66, 88 and 142 ms. `mumble bench` sent 8,000 commits/s to 30,000 accounts throughout. One run of each mode.

Faults: pauses of each member, of all members and of views; one-way partitions between members, and between one site's member,
relay and views and the other members; all views cut off from the directory alone for 26 s; single members, and then all three at
once, restarted from disks up to 170 s old. Once in each run a paused view resumed when it could reach only members with old state.

| | Quorum reads, 200 s | Local witnesses, 185 s |
|---|---|---|
| Migrations and rotations | 2,427 | 2,594 |
| Stale commits | 9,708 | 10,376 |
| Races at the three correct views | 6,731 | 7,515 |
| Their relayed reads | 8,249 | 3,684 |
| Restarts from an old disk | 6 | 5 |
| **Violations** | **0** | **0** |
| Violations at the control | 244 | 0 |
| False alarms, stream resets, accounts that did not converge | 0 | 0 |

The second run has no positive control. One vote is correct with local witnesses, and a busy relay's copy probably has each
change before it is acknowledged. For that mode only the runs on one machine show that the check is sensitive.

## Forks

A second directory is rebuilt from the checkpoint key and a relay's copy. A further view reads it, and shares a relay in another
site with the other views. Each directory then gets a different sign-up. Under the same load, in three trials, the view and the relay had
evidence after 1.50 to 1.59 s. The trials had the same phase within the 2 s comparison interval; on one machine the range was 0.5 to 1.9 s.
`mumble audit --evidence` accepted all six files in a namespace without a network. In the test it rejects two equal checkpoints.

A wrong guess: if one log only omits an operation, the relay was expected to have evidence too. It sees a valid prefix, as from
a lagging view. The view that is shown the shorter log proves a rollback, after 1.9 s on one machine.

## Slow recovery, unexplained

No answer was wrong, but freshness under these faults was poor:

- With quorum reads, 2,691 of 40,053 freshness probes timed out, in two periods of 66 and 79 s of consecutive faults.
- After the last fault, p99 stayed at 1.3 to 1.4 s for the remaining 70 s of the run, against 370 ms before the first. The fork trials ran
  during most of that time. Two minutes after the last fault, the three subscribers of one relay were 89 to 100 s behind on its stream,
  also the one in its own site, while the relay itself was current. In the second run the same three were 33 to 40 s behind, 45 s after the last fault, although p99
  had returned to 300 ms. Such a view depends on its other relay. The cause was not found.
- Views that were cut off from the directory alone kept applying commits, but with a p99 of 6 to 7 s (local witnesses).

## The changed outage test

`TestViewWithoutTheDirectoryServesItsLastStateAndReportsItsAge` now also blocks the relay's `/directory-copy/`. Its assertions,
duration and tolerance are unchanged, and the relay's stream still delivers commits, so it is as strict. It fails against a
variant whose barrier passes after 500 ms without an answer.
