# The advised deletion of a newer copy blocked the recovery

**Found by** an independent, model-run test of the fixes of moves.

**Symptom.** After `ErrNewerCopy` in the step `switch` and `account delete`, every recovery failed with status 401.

**Cause.** The saved move could still take effect, so the recovery could not start over. Only a move with an old host created a lost account again.

**Fix.** A recovery does that too.

**Cost.** One more request in each step before the publication.

**Test.** `TestRecoveryContinuesAfterTheDeletionOfTheNewHostsCopy`.
