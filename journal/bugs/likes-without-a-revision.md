# Likes and reposts were listed without a revision of their subject

**Found by** the independent checker, in one run of `TestNetworkResumesAfterEveryMachineRebootsUnderLoad`.

**Symptom.** Just after a sign-up, `getRepostedBy` of that account's post gave 200 and an empty page without `Mumble-Repo-Rev`.

**Cause.** `getLikes`, `getRepostedBy` and `getQuotes` did not need the subject's repository, so they answered before the view had it.

**Fix.** They give `NotFound` then, as `getPostThread` does. At first the checker and `docs/api.md` had been changed to allow the response. Both are restored.

**Cost.** Records that refer to a DID without a repository in the view cannot be listed.

**Test.** `TestBacklinksOfARepositoryWithoutARevisionAreNotFound`.
