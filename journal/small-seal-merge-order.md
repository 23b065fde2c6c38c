# The order of a merge decided whether preferences survived

- **Found by:** a model-run review of `mergeExtensions`, confirmed by the test below.
- **Symptom:** a restore lost one history's preferences if it read their small seal and a concurrent seal before the full one.
- **Cause:** a small seal has the version of its full form, so the result of its merge reflects that form.
- **Fix:** a comparison keeps the seals that no other reflects, and repeats the merge when it replaces one.
- **Cost:** memory for each concurrent seal during a comparison.
- **Test:** `TestRestoreMergesFullAndSmallSealsInAnyOrder`.
- **Open, not attempted:** a full form that arrives in a later comparison is still ignored:
  `TestKnownIssueFullSealIsIgnoredAfterTheMergeOfItsSmallForm`.
