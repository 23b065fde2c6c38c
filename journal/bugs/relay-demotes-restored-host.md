# A relay demoted a restored host

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** For 30 s after a restore, relays reported the host as `throttled`, for `bad_signature`.

**Cause.** The recovery publishes its events again. A `#sync` is verified even below the head, and only three former keys are tried.

**Fix.** A bad signature below the head is still rejected, but does not count against the account's own host.

**Rejected.** Trying every former key would let one frame cost a thousand verifications.

**Cost.** None measured. Such frames no longer slow a hostile host down, as those of an old epoch never did.

**Test.** `TestRelayDoesNotDemoteAHostForTheEventsThatItsRestorePublishesAgain`.
