# A restore of an old disk was forgotten if its takeover failed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A host started on an old disk while its relay, which had a commit that the archive lacked, was down. The store refused writes after the
log had been downloaded. The host then served without waiting for the relay, and with `--archive-commits async` an acknowledged commit was lost.

**Cause.** The evidence that the disk was old was that it lacked the archive's end, and the download removed it. The next decision took the disk for current.
In a group, the downloaded disk and one proven, lagging disk likewise passed for a current majority.

**Fix.** A restore first sets `restoring` in `run.json`, and clears it once its incarnation is on the disk. Until then the member reports its disk as old,
to its own decision and to its peers, as if the witness had refuted it. `download` could not be reused: it lets `mumble restore` erase the directory.

**Cost.** One small synced write per restore. A crash between the new incarnation and the clearing of the flag makes a sole voter restore once more.
Earlier releases ignore the field.

**Test.** `TestOldDiskIsStillRestoredAfterAFailedTakeover`, and two cases of `TestDecisionsOfASoleVoter`.
