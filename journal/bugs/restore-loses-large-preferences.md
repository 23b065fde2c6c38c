# A restore lost preferences above 32 KiB

**Found by** a model's reading of the first fix, in `restore-loses-private-state.md`, and then shown by the test below.

**Symptom.** An account with many mutes, bookmarks or drafts went back to the backup's. Only the log said so.

**Cause.** A seal had at most 32 KiB, and held mutes and bookmarks twice. Preferences may have 256 KiB.

**Fix.** A seal may have 320 KiB. It holds the preferences once, and a restore derives the rest. A host's pages of `listSeals` end at
4 MiB, also for `dids`.

**Rejected.** Compression gains little on DIDs and CIDs. A small seal that makes the relay fetch a large one leaves a window, and
needs a second kind of gap.

**Mistake.** A relay of an earlier release ignores a seal above 32 KiB, so the first fix lost such an account's password changes and
takedowns there. A model-run test of it showed that. A small seal with a digest now accompanies each large one, and `listSeals` returns the large
form only for `large=true`. The small one came first in the stream, and so replaced the previous large one while the new one was in transit.
Another model-run test lost a host at that moment, and with it all preferences since the backup. The large one is now first.

**Cost.** Each change of such an account is two `#account` events in the host's stream, one of its full size.

**Tests.** `TestRestoreRecoversTheLargestPreferences`, `TestAccountWithLargePreferencesAlsoHasASealForEarlierRelays`,
`TestSealWithOnlyADigestIsNeverTheLatestOfAStream`.
