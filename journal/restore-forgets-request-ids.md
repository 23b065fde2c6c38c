# A retry after a restore republished a deleted post

**Found by** an independent, model-run check of a record of requests.

**Symptom.** A post with a `Mumble-Request-Id` was created and deleted after the backup. The restore recovered both commits, and the
client's retry then created the post again.

**Cause.** The digests of executed requests were only in the host's store.

**Fix.** A `#commit` carries those digests in the field `requests`. Relays keep frames as they are, and a recovery stores the digests again.

**Rejected.** Recognizing a retry by its paths and records alone would silently drop a deliberate return to an earlier value.

**Mistake.** The first fix missed the frames that an export replaced, as a model-run test of it showed.

**Left.** No event records a request that changed nothing, or one whose frame no relay has. The field is unsigned, so a relay that can
predict a request's ID and content could mark it as executed in a recovery. Mumble's clients choose random IDs. An export has no
digests, so a fix needs a new method that copies them. `TestKnownIssueRestoreFromAnExportExecutesARequestIDAgain` is expected to fail.

**Cost.** 26 bytes in a commit whose request has an ID, and 16 for each further delete that shares it.

**Tests.** `TestRestoredHostRemembersTheRequestsOfRecoveredCommits`, `TestRestoredHostRemembersTheRequestsThatAnExportHasReplaced`.
