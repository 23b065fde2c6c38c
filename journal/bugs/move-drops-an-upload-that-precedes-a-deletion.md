# A move dropped an upload whose content had a record that was deleted later

**Found by** an independent, model-run review of the fixes of moves, with real processes.

**Symptom.** An app uploaded a post's image again, and deleted the post. After a move, the corrected post got `BlobNotFound`.

**Cause.** The first post's reference row was current at the upload, so it stayed, and later hid the blob as that of a deleted record.

**Fix.** A repeated upload of a referenced blob adds a reference row with an empty path, which every release reads as a stale one. A blob with that row is listed as unreferenced while no record refers to it.

**Cost.** If the second post is created and deleted too, within 6 hours of the upload, its image is moved. It stays private, and is collected as usual.

**A second cause,** found by reading that fix: the collection pruned the new row together with a run of 16 stale ones, and the upload was again not moved. `listPrunableKeys` now skips that row, so it stays until the blob is collected or uploaded without a record.

**Tests.** `TestUploadMovesIfTheRecordWithItsContentIsDeletedLater`, `TestPruningKeepsTheRowOfARepeatedUpload`.
