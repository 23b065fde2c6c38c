# A retry after a restore republished a deleted post

**Found by** an independent, model-run check of a record of requests.

**Symptom.** A post with a `Mumble-Request-Id` was created and deleted after the backup. The restore recovered both commits, and the
client's retry then created the post again.

**Cause.** The digests of executed requests were only in the host's store.

**Fix.** A `#commit` carries those digests in the field `requests`. Relays keep frames as they are, and a recovery stores the digests again.

**Rejected.** Recognizing a retry by its paths and records alone would silently drop a deliberate return to an earlier value.

**Mistake.** The first fix missed the frames that an export replaced, as a model-run test of it showed.

**Second fix.** A write that only an export recovered had no digest. The host now also indexes digests by account, and sends them with the export that a relay copies.

**Third fix.** A request that changed nothing has no event. Its repetition can only undo a later commit, so the host stores its digest, and the account's next commit carries it.
That adds a row read to each write, whose effect on throughput was not measured.

**Fourth fix.** That row held only the last 100 digests, because each request rewrites it. A request that would exceed it now makes an empty commit, which carries
them all. Its response still has no commit, so the head changes as after another client's write. A larger field was rejected: it would also raise
the number of rows that a relay's frame can make a recovery store.

**Fifth fix.** The archive replaced the relays' exports by a view's, which has no digests. Three options:

| Option | Verdict |
|---|---|
| The view stores the digests | A row per commit in every view, for a case that needs a lost disk and no relay with the commit. Rejected. |
| Refuse only the paths that differ between the two trees | Wrong: a create and its delete leave no difference. |
| Refuse the account's requests that may be that old | Built. The host stores the last such revision and the time of the restore. For 2 hours it refuses a write with an ID that would change a record, unless the ID or a record key is a later TID. Mumble's clients already used TIDs. |

The refusal also covers an owner's import after a restore. It trusts a client's clock not to lead by more than the outage lasted.

**Left.** The field is unsigned, so a relay that can
predict a request's ID and content could mark it as executed in a recovery. Mumble's clients choose random IDs.

**Cost.** 26 bytes in a commit whose request has an ID, and 16 for each further delete that shares it. The index adds a key of 33 bytes for each
such request; its effect on throughput was not measured.

**Tests.** `TestRestoreKeepsARequestIDBeforeManyWritesThatChangedNothing`, `TestRestoreKeepsTheRequestIDOfAWriteThatChangedNothing`, `TestRestoreFromAnExportRefusesARequestThatItMayHaveExecuted`, `TestRestoredHostRemembersTheRequestsOfRecoveredCommits`, `TestRestoredHostRemembersTheRequestsThatAnExportHasReplaced`.
