# A repeated applyWrites committed again, or failed

**Found by** an independent, model-run test of hosts. The journal had the refusal.

**Symptom.** Repeating a batch of updates or deletes signed an empty commit. Repeating one with a create and a delete gave
400, although it had taken effect.

**Cause.** Only a batch of creates was recognized as a repetition.

**Fix.** A batch whose records are all as it would leave them makes no commit, and returns `unchanged`. An empty batch still
signs a commit, which is how a client asks for one.

**Earlier attempt.** It returned the previous commit in `commit`, and the independent checker reported two writes with one
commit. The checker was right: `commit` is the receipt of a write. A batch without a create now returns `head`, as `putRecord`
and `deleteRecord` do, and the checker is unchanged.

**Cost.** The response to such a batch has no `commit`, which the lexicon allows.

**Test.** `TestRepeatedBatchCommitsOnce`.
