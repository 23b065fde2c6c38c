# A relay forgot a held commit that a later one had replaced

**Found by** a model-run review of the simulation's allowed losses, as a lead.

**Symptom.** A relay held a commit behind a gap. An `async` host returned on an old disk and wrote again. The relay dropped the held commit, so `listHeldCommits` lacked it, and the host could not list it in `getRecovery`.

**Cause.** [Orphans](relay-drops-a-held-commit-for-an-old-disk.md) were only the commits above the host's answer.

**Fix.** A buffered commit that a signed link passes over is an orphan too. Duplicates of applied commits are not, so they evict nothing.

**Wrong guess.** Two scenarios with a real host listed the commit without the fix as well. So the test uses the engine with a mock host, and the host's use of such an orphan was only read.

**Cost.** One comparison for each commit of an account with buffered ones.

**Test.** `TestRelayKeepsAHeldCommitThatALaterOneHasReplaced`.
