# 86 mutes replace the preferences of a late seal

**Found by** an independent, model-run test of the fixes of restores.
90 mutes before a late relay returned discarded the mute and the draft in its seal; 80 did not.

**Cause.** Since be19e0c, `setActorMuted` assigns three fields, so 86 mutes exceed `maxItemFields` and the whole list is replaced.

**Fix.** The limit of 256 is gone. A change of a preference or an app password that would take the seal above 300 KiB gets 503 until the relay is back, so every acknowledged one is merged.
The revocation of a stored app password is never refused.

**Cost.** 40 bytes in the seal for each changed item. That allows about 7,000 changes, or 1,000 beside the largest preferences.

**Tests.** `TestMergeKeepsARevocationAfterOver256Changes`, `TestChangesThatExceedASealAreRefusedUntilTheMerge`.
