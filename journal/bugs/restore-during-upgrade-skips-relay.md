# A restore during a rolling upgrade did not wait for a relay with an acknowledged commit

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** An upgraded member led briefly. A leader of 2ed7ce04 then acknowledged a commit that only the relay had. After the loss of all disks, the host waited only 10 s for that relay, and forked.

**Cause.** The recovery record said that the last term had acknowledged only archived commits, and 2ed7ce04 leaves that field as it is.

**Fix.** The field counts only for the term that has stored it. Since the start of a later term can be lost too, a leader stores it only if every member announces that it waits for the archive.

**Cost.** A restore waits for every relay unless [every member has announced its mode](late-member-makes-a-restore-wait-for-every-relay.md). One small command for each term.

**Tests.** `TestOnlyTheLastTermShowsThatTheArchiveHasEveryAcknowledgedCommit`. The announcement was tested only by the finder's script, with both releases.
