# A relay hid the status of an inactive account after a key rotation

**Found by** an independent, model-run check of a record of requests.

**Symptom.** `getRepoStatus` and `listRepos` gave `desynchronized`, and `getLatestCommit` gave `RepoNotFound`, until a reactivation.
That included takedowns and deletions that the relay's own stream had announced.

**Cause.** A head awaits its host after each change of key or host, and that state hid the stored status. An inactive account never leaves it.

**Fix.** These methods report an inactive status first. For an active account in that state, `getLatestCommit` now gives 503 instead of
`RepoNotFound`. The methods of a host's recovery are unchanged, because the status may be that of a former host.

**Cost.** During a move, a relay reports the former host's deactivation, as its stream does.

**Test.** `TestStatusOfAnAccountInANewEpoch`.
