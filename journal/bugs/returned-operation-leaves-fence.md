# An account stayed fenced after its lost operation had returned to the directory

**Found by** an independent, model-run test of the core under faults.

**Symptom.** A restored directory lacked a key rotation or a move, until an absent view submitted it again. The account's host then
refused every write with `AccountMigrated`.

**Cause.** The host took the earlier identity for a departure, and only `activateAccount` lifted a fence.

**Fix.** The host marks a new fence if no operation of the identity names its key. It lifts that fence once such an operation is back, unless one
with another host or key follows it, or the account has signed a move, imported or lost commits.

**Rejected.** Deciding without the mark would also lift the fence of a real move whose operation the directory has lost.

**Mistake.** The first fix read the audit log again after the fence, to decide on the mark. The fence
then stayed if that read failed, or if the operation returned before it. The fence and its mark now follow from one response, and are one command.

**Cost.** None: the host makes two requests fewer.

**Tests.** `TestReturnOfALostOperationLiftsItsFence`, `TestFenceOfALostOperationDependsOnNoLaterAuditLog`.
