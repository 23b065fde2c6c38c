# Thousands of signed moves made relays ignore an account's seal

**Found by** a model-run reading of the code, and reproduced on real processes.

**Symptom.** After 2,484 fences, a restore lost the account's deactivation. A takedown is in the same seal.

**Cause.** A host records every signed move that can still take effect. The holder of two rotation keys can sign one for each operation of a long history.

**Fix.** `Hosting.Fence` refuses more than 64.

**Cost.** Such an owner must cancel the last move before signing another, or use `--from-backup`.

**Test.** `TestFenceLimitsThePendingMoves`.
