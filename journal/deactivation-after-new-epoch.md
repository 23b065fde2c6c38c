# A deactivation right after a key rotation or a move gave 503

**Found by** an independent, model-run check of a record of requests.

**Symptom.** If the relay learned of the new epoch only after the deactivation, views answered 503 instead of 400 for 22.8 s.

**Cause.** A new host reports an arriving account as deactivated until its owner activates it, so relays and views poll it for 23 s
before they believe that status. They also did so when no activation was pending.

**Fix.** The first answer counts if the host has not changed, if a relay has received the host's `#account` event of the activation,
or if a view has received its relay's event of the deactivation. The same two cases took 0.1 s afterwards.

**First attempt.** It also believed an answer that the activation's event had overtaken, so a relay briefly stored a deactivation, and
`TestRestoreKeepsMigrationsInBothDirections` failed by chance. The request must now start after the event.

**Rejected.** Believing every first answer would publish a deactivation in the middle of ordinary moves.

**Limits.** A node that missed those events, for example in a restart, still polls for 23 s.

**Cost.** None.

**Tests.** `TestDeactivationInANewEpochIsNotTakenForAPendingActivation`, `TestAnswerThatAnActivationOvertakesIsNoDeactivation`.
`TestKnownIssueDeactivationAfterAMoveIsDelayedByARestart` is expected to fail.
