# A restore to a time did not announce an account that it gave up

**Found by** an independent, model-run test of the fixes to restores.

**Symptom.** A subscriber that does not compare its accounts with the host's kept an account that had been created after the restored time.

**Cause.** The restored state lacks the account, so no change of it emitted an event.

**Fix.** The restore stores the tombstone of a deleted account, which emits `#account`. A later restore that brings the account back finds that tombstone among the given-up changes, and announces the account as active.
An event alone was rejected: members of 2ed7ce04 would store a head without an account for it.

**Cost.** One row for each such account. Its status at the host is `deleted`, instead of `RepoNotFound`.

**Test.** `TestRestoresToATimeAnnounceTheDeletionAndTheReturnOfAnAccount`.
