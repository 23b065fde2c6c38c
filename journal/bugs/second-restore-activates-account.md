# A second restore activated an inactive account

**Found by** an independent, model-run test of upgrades and restores.

**Symptom.** An account left, returned and left again. A second restore of one backup made its former copy public, with posts that its owner had
deleted. A takedown was undone in the same way.

**Cause.** The first restore lacked some commits, and renewed the seal with its lower revision. The second recovered them, and took commits above a
seal's revision for proof of a later activation.

**Fix.** A commit proves that only if it is also later than the seal's time.

**Cost.** If an activation's seal is missing, and a new leader's clock was behind the deactivation's at the last commit, the account stays inactive.

**Test.** `TestSecondRestoreKeepsATakedownAfterACommitThatTheFirstLacked`.
