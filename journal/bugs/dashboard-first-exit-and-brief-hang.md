# The dashboard lost the start of a crash loop, and blamed other nodes for a brief hang

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After about 40 exits of a node, the events lacked the first. A host that hung for a few seconds, and answered within the timeout of a poll, made healthy views appear stale.

**Cause.** The oldest event of the node with the most was dropped. The poller knew of a host's outage only if a poll had failed.

**Fix.** Events that repeat one of the last 5 minutes are dropped first. A poll that takes 200 ms more than twice the previous one also counts as the end of an outage.

**Cost.** A node that really cannot reach a host can be reported one or two polls later.

**Tests.** `TestCrashLoopKeepsItsFirstAndLastExits`, `TestBriefHangOfAHostMakesNoOtherNodeStale`.
