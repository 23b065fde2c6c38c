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

**A relay could forge that event.** An independent, model-run check of a recorded history found it. During a move, one unsigned `#account` made a view store the arriving
account as deactivated, so that its moderation lists stopped blocking. A view now ignores the event for this purpose. Instead the host says in `getHeads`, with
`hasArrived`, that no move is pending. That also ends the wait of a node that has missed the events, for example in a restart.

**Limits.** A standard host, or one of an earlier release, does not say so. A view, or a relay that missed the events, still polls it for 23 s.

No fix is possible with such a host. It answers `deactivated` both before the activation and after a later deactivation, and only a relay's unsigned event shows the difference. Believing the first answer
gives a wrong status in every ordinary move, where the wait gives a refusal in a rare one.

**Cost.** One more field in `getHeads`. With such a host, a view that has not seen the account active now waits for those 23 s even without a restart.

**Tests.** `TestDeactivationInANewEpochIsNotTakenForAPendingActivation`, `TestAnswerThatAnActivationOvertakesIsNoDeactivation`,
`TestDeactivationAfterACompleteMoveNeedsNoEvent`, `TestHeadSaysWhetherADeactivatedAccountHasArrived`.
`TestKnownIssueDeactivationAfterAMoveIsDelayedByARestart` is expected to fail.

The host's own stream does have the activation, so this is not impossible to fix. A view would have to scan that host's retained log for one account, which has no bound below the 23 s that it would save. It was not built.

**A node that learns of the move late** waited those 23 s from its own first request, even hours after the move. A node that saw the move at once believes the host by then, so the late one can too.
It now believes the first answer if it has merged an operation that the directory accepted over 30 s after the move. Its own clock would also cover an idle directory, but one that is ahead would then
store a deactivation in every ordinary move. The cost is one local read for such an answer. Test: `TestDeactivationAfterAnOldMoveIsBelievedWithoutPolling`.

**Rejected, by reading.** A relayed commit under the new key suggests an activation. But nothing forbids a standard host to publish one during the import, and a relay that is late itself forwards none.
