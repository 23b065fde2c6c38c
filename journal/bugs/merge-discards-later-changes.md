# The merge of a late seal undid later changes

**Found by** an independent, model-run test of the fixes of restores.

**Symptom.** It undid the revocation of an app password, an unmute, the end of a takedown, and an email change after an administrator's password reset.

**Cause.** Only differences were recorded, so the removal of an item that only the lost seal had was not. The address was decided before the resets.

**Fix.** Requests for app passwords, takedowns, activations, mutes, bookmarks and deletions of drafts record the fields that they assign. An email change records the resets
before it, and stays if one was valid.

**Cost.** Larger seals until every relay is compared. A mute of an account counts as three of a list's 256 changes.

**Tests.** `TestLateSealDoesNotUndoTheRemovalOfItsItems`, `TestLateSealKeepsOnlyAnEmailChangeThatFollowsAReset`.
