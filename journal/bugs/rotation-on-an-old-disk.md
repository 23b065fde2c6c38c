# A key rotation on an old disk took a view back

**Found by** simulation seed 6224 at 2c8c3136, as a violation of P3. That seed gave another schedule in another environment, so the cause comes from
the description of its trace and from a test that has the same result.

## Problem

1. A host boots on disks that lack its last commit, while no relay responds. That passes for a reboot, which is a stated limit.
2. A key rotation is interrupted after the directory has accepted it.
3. The host completes it with a provisional commit, one revision above its old head, so that a relay can still return the lost commit.
4. A new key starts a new epoch, in which a consumer accepts any revision. So a view that had the lost commit went back to the provisional one.

Within one epoch the view would have refused the lower head, and named its own in `getHeads`. Across epochs it did neither. Neither three members nor a power
loss is needed: a backup and a host's former machine have the same result, with any interruption of the rotation.

## Options

None has a measurement: the first four were rejected by reasoning.

| Option | Result |
|---|---|
| Ask the relays before signing under a new key | My first plan. The host already asks them, and they do not respond. |
| Sign nothing until every relay has been compared | Rejected. Views withhold an account whose head lacks its current key, for up to a week after an ordinary reboot beside a dead relay. |
| Sign with the clock's revision | Rejected. It loses the commit for good, and a read at its revision gets 200 without it. |
| A view refuses a lower revision from the same host | Rejected. An owner's recovery must undo a thief's revision, and a view can miss a move there and back. |
| A consumer names its revision in every epoch, and the host says whether it may have lost that | **Used.** |

## Design

A consumer enters a new epoch only through an answer of `getHeads`, so that is the one place for the rule, whichever path has signed the head. If the consumer's revision is above
the head, and precedes a start at which the host's state may have been old, the answer has `provisional`. The consumer then withholds the account and asks again.
The revision is an ordinary claim: the host replays the commit from a relay, or else lists it as lost and signs above it after 15 s. Commits do no additional work.

## What remains

- A write, a move or a rotation that completes at once still continues the old head. That is the stated limit: the commit is listed, and its revision gets `NotYet`.
- A single host whose only evidence is a relay that has not responded since its start records no claim. The view withholds the account until that relay responds or the account writes.
- A consumer of 68e91c97 names no revision.
- A consumer can name a revision of a former host that a move gave up. If the new host has rebooted since, and its head is lower, it signs one needless empty commit.

Test: `TestRotationOnAnOldStateTakesNoViewBelowALostCommit`. Each of its three cases fails without the change.
