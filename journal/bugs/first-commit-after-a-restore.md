# The first commit after a restore declares the revisions that it skips

**Found by** an independent, model-run test.

## Problem

A single host acknowledged a post while its relay and its view were down, and lost its disk before the next upload to the archive. After the
restore the account wrote again. A read with the minimum revision of the lost post then got 200 without it.

The host listed a revision as lost only if a peer or a consumer reported it. Nothing names the account of a commit that only its client has seen.
A view compared the revision by number.

## Options

None has a measurement: the first four were rejected by reasoning.

| Option | Result |
|---|---|
| Sign every head after a restore | Rejected: an event for each idle account, and it forks what a late relay could return. |
| Sign an empty commit before each account's first write | Rejected. It fails that write's `swapCommit`, and each view sends a `getHeads` for the account. |
| Let a view take every gap between a commit and its parent as lost | Rejected. It is true, but costs a range for each commit. |
| An unsigned field in the event | Rejected. A relay can drop it. |
| Mark the revision of the first commit | **Used.** |

## Design

If an account's head precedes the last restore, its next revision ends in a fixed pattern of 20 bits, which moves it by at most 1,024 µs. A view that
applies that commit stores the range between the parent and the commit in the same update, without a request. The host stores the range in the
commit's command, as an ordinary row, and `getHeads` returns it to views that repair or start later.

The row is separate from the list of `getRecovery`, which would otherwise name every account that has written since. A host that was never restored
pays one atomic load and two comparisons for each commit. After a restore, each account that writes costs one row on the host and 16 bytes in each view.

The pattern includes clock ID 1023, which a host no longer picks. Another host can produce it by accident. The view then refuses revisions that
the account's history does not contain.

## What remains

- An old disk that passes for a reboot marks nothing until a peer proves that it is old. Marking after every power loss would use up the 8 ranges
  that a host keeps for an account, and the 32 of a view.
- If the restored host's clock is behind the lost revision, a later commit can pass that revision unmarked.
- A view of 68e91c97 ignores the marker.

## Why the first two remain

I looked at both again, by reasoning and without a measurement.

| Case | Option | Result |
|---|---|---|
| Old disk | Mark after every start that nothing proves current | It works, in about five lines. Rejected for its cost: a view keeps an account's ranges in the row that each commit rewrites, and sends them with each change to its query nodes. Each reboot of a single host would add 16 bytes to every later commit of every account that writes, up to 512. |
| Old disk | One range for the whole host, from its disk's last entry to its start | The right design, since it costs a commit nothing. Not built: query nodes have no state by host, and a view needs a signed form of the range. |
| Clock | Start the marked range at the archive's last time | It is no bound. The lost revisions are those that the archive lacks, and an outage of the archive has no limit. |
| Clock | Start it a minute ahead, which is a host's largest lead over the directory | Rejected. After every restore, revisions would be in the future for a minute, and a clock that is further behind would still pass. |

The first case needs a copy of a disk from the last second, a commit that no relay or view has received, and a later write. Starting with an empty disk avoids it.

Test: `TestRevisionThatNoPeerHasReceivedIsNotMetAfterARestore`.
