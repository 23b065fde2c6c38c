# When the simulation counts an unpublished commit as being at a relay

Seeds 20333 and 21138 failed at 26e89b98. In both, an `async` host lost a commit that its archive lacked, and that its relay had read and not published. The checker
counted such a commit as being at the relay for as long as that process lived. The documents promise less: a host recovers what a relay still has.

| Seed | What the trace shows | Verdict |
|---|---|---|
| 21138 | The directory was down, so the relay could not verify the commit. Another member lost its disk, the leader lost its leadership for 6 ms, and its engine restarted without the unverified events. The host had been gone for 9 s. | Within the limit of `async`: no service had stored the commit. The view verified its own copy 17 ms after the restore had ended, and the account then wrote first. |
| 20333 | The host booted on a copy from 35 ms before the power loss, and was cut off from the relay. The account wrote, and was deactivated. The relay held the commit behind a reactivation, and never published it. | The loss is the one of `docs/unpreventable.md`: the account wrote first. The checker also demanded that `getRecovery` lists it, which needs a relay that still has it. |

The second seed led to a real loss nearby, without a write: [the relay discarded held commits](../bugs/relay-drops-a-held-commit-for-an-old-disk.md) at the host's first answer. That is fixed.
A held commit that a later revision replaces is still discarded. Its revision is refused all the same, because the host's first commit after the reboot declares the range.

## The change of the checker

A commit that a relay has read but not published stops counting as being there when that process logs a change of leader, or when the relay publishes a later revision of the account after the loss.
A published commit counts as before. An excused commit must still be kept or get `NotYet`, and a discarded commit whose account has not written still fails.

A [review](../measurements/review-of-changed-tests-sync-speed.md) narrowed the second condition: the later revision must have been signed before the host had time to fetch the commit, and never permits the loss itself.

With only this change on 26e89b98, seed 20333 has the same schedule and passes. Seed 21138 loses the same two revisions and passes; its trace differs from line 533.

Storing unverified events in the relay's log would close the first case. It would put unauthenticated input on the replicated write path, to narrow a loss that `sync`, the default, does not have. It was not built.

## Wrong guesses

- "The relay's cursor hides the commit from the host's disk check." The check had timed out, in the partition that belongs to that fault.
- "The seeds depend on the number of processors." They passed at first only because that checkout was a few commits later.
