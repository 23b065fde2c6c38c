# Deleting and recreating an account cleared its takedowns

**Found by:** an independent, model-run test of access control.

**Symptom:** The owner exported, deleted the account, created the same DID again and imported. The record and the blob that the operator had taken
down were served.

**Cause:** Erasure kept the account's own takedown, but deleted the details that list those of records and blobs.

**Fix:** `DeleteAccount` keeps that list, for a deletion by the owner or the operator and for the erasure after a move. A restore takes it from the
seal.

**Cost:** Up to 12 KiB of paths and CIDs remain of a deleted account.

**Test:** `TestTakedownOfABlobSurvivesTheDeletionOfItsAccount`.
