# A did:web without a document blocked a relay's replay of statuses

**Found by** an independent, model-run test of [that replay](unarchived-deactivation-hides-a-reactivation.md).

**Symptom.** A relay lost its disk, and a `did:web` was deactivated and its document removed. Reactivations of other accounts on that host were never published.

**Cause.** One failed barrier failed the whole batch of events, and each retry began with that batch.

**Fix.** The replay does not wait for a `did:web` whose document is missing. Its status is still repeated if the document returns before the relay restarts.

**Test.** `TestUnresolvableWebAccountDoesNotBlockRepeatedStatuses`.
