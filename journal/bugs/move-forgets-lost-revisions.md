# A move or an import forgot which revisions were lost

**Found by** an independent, model-run test of faults.

**Symptom.** A restore or a recovery lost a write, and the account then moved. A new view answered that write's minimum revision with 200. So did a view that took the account from another view.

**Cause.** Only the host of the loss stored the range. The directory's record of an earlier move ends at the operation's time, but the old host signs until it has read the operation.

**Fix.** The ranges travel with the repository. A host reports them in `getHeads` for inactive accounts too, and so does a view. A backup stores them, and a move passes them to `activateAccount`; with the standard methods the new host reads them from the old one. A host keeps only ranges below the imported head, so nobody can make views refuse its own revisions. An importing view no longer skips the head of an account that has lost revisions.

**Left.** A standard host stores none. The directory could carry them, but every replica's record would need a new format. Lowering the operation's kept revision to the first loss needs none, but refuses every kept write after that loss.

**Cost.** One more row read for each head of `getHeads`, and up to 32 ranges for an account.

**Tests.** `TestLostRevisionsTravelWithTheRepository`, `TestMoveWithStandardMethodsKeepsTheLostRevisions`, `TestImportedAccountKeepsItsLostRevisions`.
