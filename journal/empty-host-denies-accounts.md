# A host that restarted on an empty disk denied its accounts

**Found by** an independent, model-run test of replication and the operator's tools, as a lead that was then reproduced on real processes.

**Symptom.** The host was ready, answered `RepoNotFound`, and gave an existing handle to a new sign-up. Views dropped its accounts
until a restore.

**Cause.** A host without secrets generated new ones, and asked nobody whether it had existed.

**Fix.** It first asks every `--relay`, and waits while one is silent or has a cursor in its stream. Views keep the accounts meanwhile.

**Cost.** A new host's first start waits for its relays, or for `--recovery-timeout`. To give up a lost host's accounts, start it once without
`--relay`. A host without a relay cannot tell a lost disk from a first start.

**Test.** `TestHostOnAnEmptyDiskDoesNotDenyTheAccountsThatItsRelayHas`.
