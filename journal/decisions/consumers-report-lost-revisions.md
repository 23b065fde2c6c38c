# Consumers report the revisions that a restore has lost

## Problem

Simulation seed 7169 (at fb921805; 1 of about 7,000) left a view on a lost commit until the account's next write. The host lost all
disks while its archive was silent, and its relay got an old disk. Only a view that was not the host's `--view` kept the last commit.

The host's only evidence from unknown consumers was a cursor from the lost events. That fails twice:

- The view had the commit from a relay, and its audit cursor preceded it. A cursor says nothing about what a consumer has from elsewhere.
- The view never compared that head, since its cursor was not reset. After a restore from the archive, the skipped seqs count as those of
  the last term before them. So the trace shows no reset even for a cursor inside the lost events.

## Options

None has a measurement: the first four were rejected by reasoning.

| Option | Result |
|---|---|
| Sign every head after each restore | Rejected, as in views-disagree-after-host-rollback.md: a commit for each account although usually nothing is lost, and it forks what a late relay could return. |
| Let a view go back to the host's lower head | Rejected. Revisions never decrease, and minimum revisions rely on that. |
| Count a cursor in the skipped seqs as evidence | Not enough: the cursor can precede them. It would also sign every head when the view's export has returned all commits. |
| Reset the listings after every power loss | Rejected. Each consumer would list all heads after each reboot of a single host. |
| Reset the listings after a restore, and send the stored revision in `getHeads` | **Used.** |

## Design

A listing's cursor includes the incarnation, so every consumer compares all heads after a restore. It checks each head that is below its own.
So does a first listing, which has no cursor to reset, for the revisions from before its start. The check is a `getHeads` with `knownRevs`.

The host records a revision that is above the head and precedes the recovery, on the leader and before it responds. It then treats the claim like a
lost cursor, but for one account: late peers get 15 s, and then it lists the range as lost and signs above it. A claim is not signed, because a
cursor is not either, and it has the same bound: one empty commit for each account and recovery. Above 1,000 pending claims, every head is signed.

## What remains

- An old disk that passes for a reboot, or one without an archive, raises no incarnation. If every relay has lost the commit too, and the view's
  cursor is not reset, the view keeps the commit until it next checks that account, or until the account's next write.
- A claim ends the wait for an unreachable peer after 15 s, as a cursor does. That peer might have returned the commit later.

Tests: `TestRestoredHostSignsAboveACommitThatOnlyAnUnknownViewHas`, `TestClaimedRevisionCausesOneCommitAndOnlyIfARestoreMayHaveLostIt`,
`TestFirstListingReportsALostRevisionToItsHost`.
