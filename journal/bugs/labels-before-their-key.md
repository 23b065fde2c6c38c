# Labels that preceded the publication of their key were lost

**Found by** an independent, model-run test of queries.

**Symptom.** A labeler signed with its new key 2 s before its DID document had that. The view showed a taken-down post for good.

**Cause.** The cursor passed a label with a bad signature, and nothing read it again.

**Fix.** The node stores the cursor before a dropped label, with the key. It polls the document for 24 h, and returns to that cursor once the key differs.
Batches of labels older than that are exempt, so that a rotation does not repeat a history of former keys.

**Rejected.** Holding the cursor would let one bad label stop all later ones.

**Cost.** After a dropped label, one request a second, and later one per tenth of its age.

**Test.** `TestLabelThatPrecedesItsKeyIsReadAgain`.
