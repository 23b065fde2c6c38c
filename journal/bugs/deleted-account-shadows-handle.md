# A deleted account shadowed its reused handle

**Found by** an independent, model-run test of queries.

**Symptom.** For about 2 s, a read by that handle with the new account's minimum revision gave "Profile not found".

**Cause.** A deleted account keeps its verified handle, so the read did not wait. Of two owners in different partitions, the higher DID was chosen.

**Fix.** Such a read waits as for an unknown handle, and an owner that is not deleted is preferred.

**Cost.** None.

**Test.** `TestDeletedAccountDoesNotKeepAReusedHandle`.
