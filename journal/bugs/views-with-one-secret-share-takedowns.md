# A rebuilt partition inherited the takedowns of another view

**Found by** an independent, model-run review of the documented limits, and a seed of the simulation.

**Symptom.** Two views had one secret and one archive. A partition of the second was rebuilt at another URL, and hid an account that only the first had taken down. A reversal in one view could likewise remove a takedown from the other's next rebuild.

**Cause.** All partitions with one secret wrote their policies to one set, which every empty partition read.

**Fix.** Partitions register in the archive, and [inherit only from their predecessors](../decisions/inheritance-of-policies.md).

**Cost.** One small object for each secret, which a leader reads each minute and at each decision, instead of a second copy of each decision. An empty partition waits up to 2 s for those that it may replace. A fill has one more lookup in a map.

**Tests.** `TestViewsWithOneSecretKeepTheirOwnPolicies`, `TestReplacementOfARunningPartitionInheritsBeforeItsViewReadsIt`, `TestRebuildInheritsThePoliciesOfAnEarlierRelease`.
