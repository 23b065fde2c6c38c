# A restore succeeded without the archive's last objects

**Found by** a model-run reading of the manual's limits.

**Symptom.** If the last segments were deleted, or missing from a copy, a restore gave an earlier state without an error. A replaced password could return.

**Cause.** The record named a segment only after every 512.

**Fix.** The leader writes the end of the log to the record at once, then at most once a second, and at a shutdown. A missing segment below that is damage: a node refuses to restore itself, and
`mumble restore` names the `--at` that goes past it, after which the host disables every credential.

**Rejected.** Writing the record before each acknowledgement would leave no window, but makes three sequential requests of one, and Cloudflare R2 allows one write of a key per second.

**An old copy of the whole archive** is consistent, so only a relay can reveal it. One later commit proves nothing, because a commit is published before it is archived. But by default a host stops committing
within seconds of an outage. So if the commits that it recovers span over two minutes, it treats the archive as an old disk, and disables every credential. That also happens to a host that ran with `async`
through an outage of that length, and is restored without that flag.

**What remains.** The segments of the last second before a crash, and an old copy that no such commits reveal.

**Cost.** A busy service reads and writes its record once more per second. The uploader no longer does that between two segments. `mumble_archive_lag_seconds` stays above 0 until the record has the end.

**Tests.** `TestRestoreNoticesThatTheLastSegmentsAreMissing`, `TestRestoreFromAnOldCopyOfTheArchiveRevivesNoPassword`.
