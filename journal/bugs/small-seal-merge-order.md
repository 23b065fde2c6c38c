# The order of a merge decided whether preferences survived

- **Found by:** a model-run review of `mergeExtensions`, confirmed by the test below.
- **Symptom:** a restore lost one history's preferences if it read their small seal and a concurrent seal before the full one.
- **Cause:** a small seal has the version of its full form, so the result of its merge reflects that form.
- **Fix:** a comparison keeps the seals that no other reflects, and repeats the merge when it replaces one.
- **Cost:** memory for each concurrent seal during a comparison.
- **Test:** `TestRestoreMergesFullAndSmallSealsInAnyOrder`.

## In a later comparison

- **Found by:** the work on that fix, which left it open.
- **Symptom:** the same, if the full form came from a late relay.
- **Cause:** the stored and published merge had that form's version, so the host ignored it, and the relay would drop it.
- **Fix:** each component of a small seal's version is one below that of the full form, and it has no change times of preferences. Its merge
  takes the other seal's preferences, and stays concurrent with the full form.
- **Cost:** a small seal is merged with a stored one of the same base, instead of replacing it, so sessions since the backup end.
  Small seals that earlier builds of format 4 issued keep their version.
- **Tests:** `TestMergeOfASmallSealDoesNotSupersedeItsFullForm`, `TestFullSealAppliesAfterTheMergeOfItsSmallForm`. The latter now keeps a
  second relay missing. Without one, the host has compared every relay, and its next seal rightly supersedes all others.
