# A backlog that expired by age was not spooled

**Found by** an independent, model-run test of the fixes of backlogs.

**Symptom.** With `--retention-age 8s` on its relays, a lagging view fetched queued commits from the host 31 times.

**Cause.** `Log.GetExpiringSeq` halved `RetentionBytes` but not `RetentionAge`, so a frame was reported as expiring only when it was trimmed.

**Fix.** It halves both. A rerun on real processes fetched no commits.

**Cost.** A view spools a bulk backlog that is older than half of the age, 36 hours by default.

**Test.** `TestEventsAreExpiringAfterHalfOfTheRetentionAge`.
