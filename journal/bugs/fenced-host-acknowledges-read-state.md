# A fenced host acknowledged updateSeen

**Found by** a model-run reading of [the fix for private state](fenced-host-acknowledges-private-state.md).

**Symptom.** Notifications that were marked as read on the old host during or after a move were unread on the new one.

**Cause.** The read state has a row of its own, whose write did not check the fence.

**Fix.** It gets `AccountMigrated` wherever `putPreferences` does because of the fence.

**Cost.** None.

**Test.** `TestFormerHostRefusesUpdateSeen`.
