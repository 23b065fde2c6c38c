# A restore needed more disk than the service

**Found by** an independent, model-run stress test.

**Symptom.** A host that always left two thirds of its 850 MiB free could not restore itself on an empty disk of that size. Every start ended with `ENOSPC`.

**Cause.** The restore appended the whole archived log since the last snapshot, up to 1 GiB or four snapshots, before it applied any of it.

**Fix.** A node's own restore and `mumble restore` both apply and trim the log while they download it.

**Cost.** For a long log, the command does the work that the first start did, and keeps only the last 64 MiB of events.

**Test.** `TestRestoreKeepsNoMoreOfTheLogThanAMember`.
