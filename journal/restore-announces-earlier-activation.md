# A restore announces an inactive account as active

**Found by** an independent, model-run check of a record of requests, three times.

**Symptom.** A restored host published `#account` with `active` and an old revision for a deactivated or taken-down account. A later event of
the same recovery corrected it.

**Cause.** A replayed commit proves an activation, which is published before that commit. Seals apply only after all commits.

**Open.** No fix was tried, for lack of time. Omitting the event would put commits into the stream of an inactive account, so a fix must also
stop publishing those.

**Test.** `TestKnownIssueRestoreAnnouncesAnInactiveAccountAsActive` is expected to fail.
