# A host missed a move in a restored directory

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A directory's restore lost three sign-ups while a host was down. An owner's recovery reused one of their sequence
numbers. The host never noticed, and went on acknowledging that account's writes.

**Cause.** The host's cursor in `/export/updates` was a bare sequence number. The same mistake had been fixed only for views.

**Fix.** Each page has the digests of the entries at both of its cursors. The host keeps the last, also on disk, and reads all updates
again if the directory no longer has that entry.

**Rejected.** Comparing the cursor with the head misses a log that has grown past it again.

**Cost.** Two point reads per poll, and two fields. A directory of an earlier release sends no digest, and is trusted as before.

**Test.** `TestHostNoticesAMoveBelowItsCursorInARestoredDirectory`.
