# A move or an abort deleted a download that was the last copy

**Found by** an independent, model-run test of the clients and connectors, and a reading of every deletion in the command line.

**Symptom.** After a failed move, one more post and the loss of the host, `--from-view` reported the blobs and preferences as missing, and deleted the download that had them. `--abort` deleted it although the host was gone, and a move deleted the blobs that it had skipped and the preferences that a standard host had refused. A return to a former host replaced the writes that a recovery had left there.

**Cause.** The download was completed from an older backup but never the reverse, and every end of a migration deleted it unconditionally.

**Fix.** A recovery combines the backup, the views' export and the download, so `--from-view` and `--from-backup` no longer exclude each other. One file deletes working copies, under [the rule](../decisions/no-command-destroys-the-last-copy.md).

**Cost.** A retained copy stays on the disk until its owner deletes it.

**Tests.** `TestRecoveryFromAViewTakesBlobsAndPreferencesFromOlderCopies`, `TestAbortKeepsItsDownloadUnlessTheHostConfirmsIt`, `TestMoveKeepsTheBlobsThatItSkips`, `TestMoveKeepsAnEarlierDownloadWithALostWrite`, `TestReturnKeepsTheLostWriteOfTheEarlierStay`.
