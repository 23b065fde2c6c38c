# The times of changed preferences made seals too large

- **Found by:** an independent, model-run test of seals. Both cases came with `Interim.ChangeTimes`, and need a missing relay.
- **Symptom:** after 300 mutes, a relay of format 3 ignored the account's seals, and a restore lost a password change. After
  1,000 mutes and the growth of a preference to 200 KiB, a restore lost all of them.
- **Cause:** the small seal kept the times of the preferences that it omits. `RecordChange` limited only changes that added a time.
- **Fix:** `DeriveSmallSeal` omits those times if the seal does not fit with them. `RecordChange` limits all growth of preferences.
- **Cost:** such growth above 300 KiB gets status 503 until the relay is compared.
- **Tests:** `TestSmallSealFitsAfterManyPreferenceChanges`, `TestGrowthOfAChangedPreferenceIsLimited`.
