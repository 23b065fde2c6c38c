# A restore published commits of a desynchronized account

**Found by** an independent, model-run check of a record of requests.

**Symptom.** A backup held a desynchronized account that was activated later. The restored host published its commits before the `#account` event that made it active.

**Cause.** The replay knew only two inactive statuses.

**Fix.** A recovered commit is published only if the account is active with it. A seal that activates an unpublished head adds a `#sync`.

**Test.** `TestRestoredStreamHasNoCommitOfADesynchronizedAccount`.
