# The comparison with a late relay missed its backlog

**Found by** a model-run review of the merge of seals, and reproduced on separate processes.

**Symptom.** A relay was paused, or cut off from the directory, while a password was changed and its host was lost. After a restore with `--recovery-timeout`, the replaced password stayed valid.

**Cause.** The host compared the relay as soon as it answered, and only once. It ignored `pendingBytes`, which a serving host's new events need never let reach 0.

**Fix.** The relay also reports `pendingSeq`, and the host waits while that precedes its start. If the relay has a subscription and no later event, its seq must also stay the same for 2 s, as in a recovery.

**Cost.** The merge on an idle host begins 2 s later. A relay of an earlier release is waited for only until it has received a later event.

**Tests.** `TestLateComparisonWaitsForASealInTheRelaysBacklog`, `TestLateComparisonWaitsForASealThatTheRelayHasNotRead`.
