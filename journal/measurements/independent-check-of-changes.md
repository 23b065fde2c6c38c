# An independent check of restores, the audit, search and labels

## Problem

After [the check of procedures](independent-check-of-procedures.md), restores learned to cross gaps in a relay's stream, the head audit to wait for
a slow stream, and timeouts to exclude pauses. Views gained search, lists, labels and external feeds, and many tests changed. This check was made
apart from those changes: by reading each one for what it takes on trust, and with throwaway clients that keep a model.

## Promises

| Promise | Tried | Result |
|---|---|---|
| A restored host recovers what its relays have | Random histories of posts, deletes, rotations, moves between two hosts, deactivations and deletions. 234 accounts in 9 runs, each with 3 restores of one host or both. In 5 runs the relay was down during the changes. | Faults 2 and 6 |
| No relay can postpone a repair for good | Relays that withhold a commit while they replay, interleave or slow down, in virtual time | Fault 1 |
| Data and backups of bbd5010 open whole | Networks of 560, 300 and 100 accounts with two partitions, killed, one indexer restored from its old backup, and compared through the new search indexes | Held |
| Search has exactly the visible matches, and paging neither repeats nor skips | 28,825 results, after updates, deletes, takedowns, blocks, changes of status and handle, equal and extreme times, and a killed partition | Held |
| A read with a minimum revision or position is complete or refused | Timelines, lists, list feeds, list mutes, list blocks and search on two query nodes. A partition returned 25 times with the same, an old or no disk, at times while a query node was paused. | Held in 9,118 successful responses. `getList` has one item for each record, so a member that was added twice appears twice. |
| A redacted or inactive account's text is in no read | Each method of a view, about ten kinds of subject. Without the labels, 33 methods showed the text. | Held in 2,186 responses; fault 3 |
| P2 under pauses | 7 pauses of up to 11 s, of three processes or of all, during 318 moves and rotations and a stale host | Held; fault 4 |
| An account that its host has deleted is hidden | A `did:web` whose document gives 404, 410, 403, 503, HTML or no connection | Fault 7 |
| Drafts survive `putPreferences` and moves | A move away, back and away again | Fault 5 |

Feed generators, the fields that peers' responses must have, and the faster timeline merge were only read.

## Faults

| # | Input | Got | Outcome |
|---|---|---|---|
| 1 | A relay withholds a commit, and follows each other one with an old duplicate. Or it replays old commits in real time to a view that has just started. | The commit was not fetched within 120 s, or 890 s. The stream always advanced, and its last commit never passed the missing one. | Fixed and rechecked. No wait exceeds 2 minutes. |
| 2 | An account moves away and back, and is deactivated before a relay has copied it. Its host is restored. | `lacksCommits` was false, and an ordinary activation returned to the backup, with a deleted post. | Fixed and rechecked: the activation is refused. **The records are still lost**, because no relay can copy an inactive account. |
| 3 | A new query node starts while its default labeler is down | It was ready, and served posts that the labeler had taken down. By reading: one second of silence, or an outdated cursor, counted as a complete history. | Fixed. The first case was rechecked. |
| 4 | A busy view applies the reactivation of an account with 65 records | It was applied in parts, which the manual said of 1,000 records. `mumble check` reported the hidden message in between. No content was wrong. | The manual and the checker were corrected, and the recorded history passes. |
| 5 | `putPreferences` from a client that has not read the latest draft, bookmark or mute | By reading: it erased them. | Fixed and rechecked |
| 6 | A deactivated account rotates its key, and its host is restored | After the fix of 2, its activation is refused although no record is missing. | Open. `skipPreviousHost` passes it, as the manual says. |
| 7 | A host deletes a `did:web` account whose domain is dead or parked | It stayed visible. Only 404 and 410 hid it. | Fixed and rechecked |

As before, random faults under load found no wrong answer. Faults 1, 3, 5 and 7 came from reading, 2 and 6 from random histories of procedures, and 4 from
running a quick workload for five times as long.

My wrong guesses: search would skip results with equal times in different partitions; one of the many new methods would ignore a redaction; a restore
would cross only one gap; a reset code that is no longer consumed could be used twice.

## Changes to tests

Each change to an existing test, workload or test tool from 2aa2767 to af05779 was compared with what it replaced.

| Change | Verdict |
|---|---|
| The checker forbids only a forgery's own record at a former host's path | The earlier report was false, by reading. A commit issued after its epoch still forbids the path. |
| The checker accepts a hidden message during a reactivation | Narrow: it must follow a hidden message, and an account that stays hidden fails the final comparison. |
| Every group in a test waited 60 s for a leader | Looser. The tests of handovers have the default of 5 s again. |
| A post after a reactivation was required only if acknowledged | Looser. A refusal fails the run again. |
| The test of a relay beyond the lag limit was deleted | Its replacement missed fault 1. Three scenarios now cover that. |
| The load generator repeats a request once after a reset, gives a dial the request's timeout, and repeats the backup before a stale migration | Slightly looser, and left. The time still counts as latency. |
| `BenchmarkPurge/single` has more owners and requests in flight, and `overload-topology.yaml` other machines | Their figures are not comparable with earlier ones. |
| All others, including timeouts that exclude pauses, and faults that last until they are confirmed | As strict |

## On separate machines

17 virtual machines with 98 cores ran a directory and four hosts of three members each, two relays, a view in one process, and a view with two replicated
partitions and two query nodes. Their traffic passes through tunnels, and their speeds vary. `mumble bench` sent 8,000 commits/s and 4,000 reads/s for 20,110 accounts, of which
`mumble check` modelled 2%. Every run had a stale and a cooperative migration, rotations, status changes, 414 damaged repositories, a replay and a purge. A second
network on the same machines met the same faults under `test/independent/verify`, at 100 writes/s. Each row is one run.

| Commit | Faults of machines | `mumble check` | `verify` |
|---|---|---|---|
| 541ff79 | 5 power losses, 2 one-way outages, 2 pauses, and a pause of all | Fault 4 only | No violation in 21,427 commits and 561 moves and rotations |
| af05779 | None. Freshness p99 was 114 ms. | No violation | No violation |
| af05779 | 5 kills, two of them with the loss of the disk; 3 pauses; and a kill of all. Both relays were out together. | No violation | No violation in 16,573 commits and 452 moves and rotations |

Every repository converged in each run. Availability was worse than the faults alone explain, and none of this is traced:

- After a power loss of 4 s, the view in one process took 4 s to open and 8 s to catch up. For 10 s more it refused about 80% of its reads, at the limit on fills.
- After the kill of all, which lasted 2 s, reads failed for 21 s.
- With both relays out for 8 s, freshness reached 12 s, and 2,230 reads failed, in a run with 2,392 `NotYet`. A view waits 10 s for a relay that is paused.
- A view fetched up to 486 repositories while 414 were damaged. Rotations and status changes in the same period also cause fetches.

## Not covered

A power loss at af05779, restores of replicated hosts, several sites, the reference implementations as peers, and the expiry of a relay's recovery data.
