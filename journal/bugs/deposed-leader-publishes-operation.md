# A deposed leader published an outdated operation

**Found by** independent, model-run tests of recorded histories and of open leads.

**Symptom.** A leader that was paused or cut off during `rotateSigningKey` or `updateHandle` later published its key or handle
over the one that its successor had acknowledged. The account was locked, or views showed `handle.invalid`.

**Cause.** It decided what to publish, then read the identity's last operation, and signed on whatever that was. Nothing
between the read and the submission involved the group.

**Fix.** Every operation of the host is signed inside a conditional command that follows the read. A deposed leader fails
there. One that is deposed later has named a predecessor that its successor's first operation uses up. Decisions from a read of the
directory also require that the account's keys and fence are as they were before that read. An account that is already locked
recovers with `activateAccount`; see [restore-around-key-rotation.md](restore-around-key-rotation.md).

**Cost.** One more command for each operation.

**Test.** `TestDeposedLeaderPublishesNoOutdatedOperation`.
