# An inactive account with a new key stayed unavailable

**Found by** an independent, model-run check of a record of requests. Release e71e2c6 did not have this bug.

**Symptom.** An account rotated its key and was deactivated or deleted before a view had verified its next head. `view.getRepoStatus`, and reads with that viewer, gave 503 for good.

**Cause.** Such an account stays withheld, since its host serves no head. Both reads took that for a fetch in progress.

**Fix.** Like the other reads, they refuse only an account whose status is unknown. The response has no `rev`.

**Cost.** None.

**Test.** `TestAccountThatIsInactiveInANewEpochIsNotUnavailable`.
