# A clean shutdown after a long idle time archived nothing

**Found by** an independent, model-run test of the core under faults of the archive.

**Symptom.** A host with `--archive-commits async` had been idle for longer than its retention. It acknowledged a post, and was stopped while that upload was slow. A start on an empty disk lacked the post, and nothing warned.

**Cause.** The final upload looked for the end of the log with the record from the start of the leadership. Retention had deleted every segment since, so it wrote under a number that no restore reads.

**Fix.** It reads the record again, and uses that unless a restore has changed it. It never writes below the end that it has itself reached.

**Cost.** One more request at a shutdown.

**Test.** `TestFinalUploadContinuesAfterTheSegmentsThatRetentionHasDeleted`.
