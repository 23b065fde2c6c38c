# An abort confirmed the removal of a second rotation key without a message

**Found by** following a lead of an independent, model-run test of the fixes of moves.

**Symptom.** The host removed the key during an unfinished move, and `--abort` signed the remaining keys.

**Cause.** [The abort keeps the current keys](abort-restores-former-rotation-keys.md), and reported only a change of their order.

**Fix.** It names the removed keys.

**Rejected.** Restoring them would undo the owner's removal of a leaked key, which is the same operation.

**Test.** `TestAbortReportsARotationKeyThatTheHostRemoved`.
