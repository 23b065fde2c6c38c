# A healthy view fetched the commits of a busy did:web

**Found by** an independent, model-run test of the core.

**Symptom.** Without any fault, each view fetched commits of a `did:web` from its host, although a relay 20 ms away delivered all of them.

**Cause.** Such a commit needs its host's confirmation, and the head that the host names is often still in transit. Only for a standard host did the view wait for it.

**Fix.** It waits for any host, by the rule for every late commit, unless its buffer has a gap or is full.

**Cost.** The earlier commits of a burst appear when the named head arrives, instead of after a second request to the host.

**Test.** `TestLateCommitOfAWebAccountIsNotFetched`.
