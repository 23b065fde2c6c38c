# A restore succeeded without the archive's last objects

**Found by** a model-run reading of the manual's limits.

**Symptom.** If the last segments were deleted, or missing from a copy, a restore gave an earlier state without an error. A replaced password could return.

**Cause.** The record named a segment only after every 512.

**Fix.** The leader writes the end of the log to the record at once, then at most once a second, and at a shutdown. A missing segment below that is damage: a node refuses to restore itself, and
`mumble restore` names the `--at` that goes past it, after which the host disables every credential.

**Rejected.** Writing the record before each acknowledgement would leave no window, but makes three sequential requests of one, and Cloudflare R2 allows one write of a key per second.

**What remains.** The segments of the last second before a crash, and an archive whose record is as old as its log. The latter looks like the loss of asynchronous commits, so a relay's later commits
cannot show it in every mode.

**Cost.** A busy service reads and writes its record once more per second. The uploader no longer does that between two segments. `mumble_archive_lag_seconds` stays above 0 until the record has the end.

**Test.** `TestRestoreNoticesThatTheLastSegmentsAreMissing`.
