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
| Data and backups of bbd5010 open whole | Two networks of 560 and 300 accounts with two partitions, killed, one indexer restored from its old backup, and compared through the new search indexes | Held |
| Search has exactly the visible matches, and paging neither repeats nor skips | 23,496 results, after updates, deletes, takedowns, blocks, changes of status and handle, equal and extreme times, and a killed partition | Held |
| A read with a minimum revision or position is complete or refused | Timelines, lists, list feeds, list mutes, list blocks and search on two query nodes. A partition returned 25 times with the same, an old or no disk, at times while a query node was paused. | Held in 9,118 responses. `getList` has one item for each record, so a member that was added twice appears twice. |
| A redacted or inactive account's text is in no read | Each method of a view, about ten kinds of subject. Without the labels, 33 methods showed the text. | Held in 2,186 responses; fault 3 |
| P2 under pauses | 7 pauses of up to 11 s, of three processes or of all, during 318 moves and rotations and a stale host | Held; fault 4 |
| An account that its host has deleted is hidden | A `did:web` whose document gives 404, 410, 403, 503, HTML or no connection | Fault 7 |
| Drafts survive `putPreferences` and moves | A move away, back and away again | Fault 5 |

Feed generators, the fields that peers' responses must have, and the faster timeline merge were only read.
