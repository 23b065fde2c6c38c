# A move made recently read notifications unread

**Found by** an independent, model-run check of recorded requests.

**Symptom.** An `updateSeen` between the choice of the move and its fence was lost. With an interrupted command, that period had no limit.

**Cause.** Both clients read the state only before the fence.

**Fix.** They read it again once the old host refuses `updateSeen`. From a standard host, which has no fence, the command reads it just before the deactivation.

**Cost.** One more request.

**Tests.** `TestResumedMoveKeepsNotificationsReadBeforeItsFence`, and in `test/browser`: "a move keeps the notifications that were read just before its signature".
