# A recovery that completed a move undid a change of the handle

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** `--from-backup` published the handle from before the interruption. A resumed move also ignored a new `--handle`.

**Cause.** [The earlier fix](move-undoes-a-handle-change.md) required a session on the old host, and only step `create` applied `--handle`.

**Fix.** A recovery compares the handle of the operation that it follows, so it ignores one that it nullifies. `--handle` applies until the move is signed.
If the new host refuses the name, the move continues with a warning. The browser still publishes the handle from its sign-up form.

**Cost.** Three more requests for a move with `--handle`, and one for a recovery.

**Test.** `TestRecoveryOfAnInterruptedMoveKeepsAHandleChange`.
