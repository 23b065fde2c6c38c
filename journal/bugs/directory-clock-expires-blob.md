# A directory's clock expired a new blob

**Found by** an independent, model-run test of hosts.

**Symptom.** While the directory's clock was 7 hours behind, a blob was uploaded. The next collection deleted it.

**Cause.** The host's clock is the earlier of its own and the directory's, which protects revisions. It dated uploads too.

**Fix.** An upload has the wall-clock time, and collection uses the earlier clock. Whichever is wrong, the grace period can only grow.

**Test.** `TestDirectoryClockDoesNotShortenTheGracePeriodOfABlob`.
