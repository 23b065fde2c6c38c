# 86 mutes replace the preferences of a late seal

**Found by** an independent, model-run test of the fixes of restores.
90 mutes before a late relay returned discarded the mute and the draft in its seal; 80 did not.

**Cause.** Since be19e0c, `setActorMuted` assigns three fields, so 86 mutes exceed `maxItemFields` and the whole list is replaced.

**Open.** No fix was attempted.

**Test.** `TestKnownIssueMergeReplacesAListAfterOver256Changes` exceeds the same limit with app passwords.
