# During an outage of the archive, each retry of a refused commit published it again

**Found by** an independent, model-run test of `--archive-commits sync` under faults of the archive.

**Symptom.** `createRecord` got 503, and the post was published. A client that retries after 503 published one copy for each attempt.

**Cause.** The host applied the commit, and only then looked at the archive. Conversely, a change whose upload had timed out was reported as "not applied", although a restore can apply it.

**Fix.** `Group.WaitUntilArchiveIsAvailable` precedes every change that needs the archive. A failed or overdue request closes it, and only a response of the archive opens it again, once any backlog is uploaded. A request that finds it
closed waits for up to 5 s, and then has had no effect. A change that was in flight gets 503 `OutcomeUnknown`, after the whole 5 s, so that a brief outage fails none.

**Left.** A commit that starts within a second or two of an outage's start is in flight, and a retry without a record key or request ID can still publish it twice. No server can tell that retry from a new post.

**Cost.** One atomic load for each commit.

**Tests.** `TestRetriedCommitIsRefusedBeforeItIsAppliedDuringAnOutage`, `TestIdleServiceLearnsOfAnOutageAndOfItsEndWithoutAnUpload`, `TestArchiveIsUnavailableUntilItHasTheBacklogOfAnOutage`, and the planted bug `commit-applied-in-outage` of the simulation.
