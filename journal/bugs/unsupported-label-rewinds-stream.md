# An unsupported label made a key rotation repeat a labeler's stream

**Found by** an independent, model-run test of the fixes of views. No release had this bug.

**Symptom.** After a correct rotation, a query node was unready for 7 s, because the labeler no longer had the cursor that it returned to.

**Cause.** [An earlier fix](labels-before-their-key.md) stored the cursor before any dropped label, also one that no key makes valid.

**Fix.** Only a recent, well-formed label with a bad signature counts. If the labeler has discarded such an event, the node may lack a label, and is still unready while it reads the stream again.

**Test.** `TestKeyRotationDoesNotRepeatAnUnsupportedLabel`.
