# A sweep after an outage hid the host's next outage

## Found by

The whole-system simulation, seed 92128 at cd6df137.

## How it showed

A host was destroyed 13 s after it had been restored. A view crashed 15 s later, and returned with an old disk. It answered 503 for that host's
accounts until the run ended, although a relay had replayed all of their commits.

## Cause

The audit's times, in seconds of the simulation:

| Time | Event |
|---|---|
| 29.3 to 39.3 | `listChangedRepos` hangs during the restore. After earlier failures, the audit falls back to `listRepos`. |
| 42.6 | The restored host answers that, and counts as a standard host. |
| 49.2 | The comparison ends. The pause after a sweep is at least the duration of its audit, here 20 s. |
| 54.1 | The host is destroyed. |
| 69.1 | The view crashes, 0.1 s before its next audit. |

So the view never noticed the second outage. A running view archives the digest only of a host that it cannot reach, and only that digest
can confirm an old disk without the host. For the same 20 s, the view would not have found a withheld commit, or noticed the restore.

The first guess, that the replay did not reach the recorded digest, was wrong: no digest was recorded.

## Fix

If an error that an outage can cause has led to the first sweep since the extension last answered, the next audit follows after the ordinary interval.
Counting only the sweep's own time would still have left a pause of 10 s here.

The failure of a host that really is standard is still noticed only at its next sweep, up to a minute later if it is idle.

## Cost

One further sweep of a host whose proxy always answers the extension with a server error.

## Test

`TestOutageRightAfterAFallbackSweepIsNoticedPromptly`, in virtual time.
