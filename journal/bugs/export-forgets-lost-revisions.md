# An export forgot the revisions that the account had lost

**Found by** an independent, model-run test of the clients.

**Symptom.** After a recovery from the file of `account export`, a new view met the minimum revision of a write that a restore had lost.

**Cause.** The command fetched the ranges, and only a backup directory stored them.

**Fix.** The file ends with one unlinked block for each range, before that of a deactivation. All have one length, so they are read from the end.

**Cost.** About 110 bytes for each of at most 32 ranges.

**Test.** `TestLostRevisionsTravelWithAnExport`, which also imports the file unchanged.
