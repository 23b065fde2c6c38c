# Transfers failed for ever on slow, interrupted or slightly different stores

**Found by** a model-run review of the code against the stores' and the client library's documents, and shown with mock stores. No real provider was used.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restore never completed if responses ended after 8 MiB. `getBlob` was truncated. | The first error of a body restarted the whole object. | The body requests the remaining range, and fails if the object was replaced. | `TestInterruptedDownloadContinuesAtItsOffset` |
| Uploads below 550 KiB/s failed. | The library's read timeout ignores the bytes that a request sends, and three more layers had deadlines. | One kind of timer, which moved bytes restart. | `TestUploadIsTimedByItsProgress` |
| 500 ms of `SlowDown` aborted a snapshot. So did a slow `CompleteMultipartUpload`. | Three attempts 100 ms apart; the completion counted as a stall. | Each part is repeated for 25 s. The completion gets 10 minutes. | The same |
| No object above 808 MiB fitted a store that requires equal parts. | Parts grew after every 100. | One size per upload, from the last snapshot's size. Only parts after the 9,000th grow. | The same, and `TestPartsAreEqualUntilTheirNumbersRunOut` |
| A store that answers 501, or matches only unquoted ETags, looked like an outage, and got a snapshot every 10 s. | Every failure of the probe was "unavailable", and the probe followed the upload. | Both forms of the ETag are tried. A refused valid write stops the node. The probe comes first. | `TestSwapAdaptsToTheServer`, `TestStoreThatRefusesValidConditionsIsNoOutage` |
| A limit of one write per key and second failed the probe. Object Lock refused every write. | No backoff for 429; no checksum. | 429 waits a second. Writes carry `Content-MD5`. | `TestSwapAdaptsToTheServer` |
| Directory markers stopped a relay or a view at every start. | Every name under `policies/` was read as a shard. | Listings omit markers, and only shards' names are read. | `TestListOmitsDirectoryMarkers`, `TestForeignObjectAmongThePoliciesIsIgnored` |
| A blocked NFS mount blocked reads and the shutdown. | A context cannot interrupt a system call. | The calls run on at most 256 goroutines, which a request can abandon. | `TestBlockedFileSystemDoesNotBlockARequest` |
| No metric showed snapshots that kept failing. | | `mumble_archive_snapshot_failure_seconds`, and the alert `MumbleSnapshotsFailing`. | `TestMetricShowsSnapshotsThatKeepFailing` |

A directory bucket is refused by its name, and a 403 for a read names `s3:ListBucket`. See [the decision](../decisions/timing-of-transfers.md).

**Cost.** An MD5 of each uploaded byte, and one goroutine for each call of a `file://` store.
