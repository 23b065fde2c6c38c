# A move failed for preferences that the host had accepted

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `account migrate` failed with 413 at every attempt, if the preferences had about 50 KB of `&`, `<` or `>`.

**Cause.** `json.Marshal` writes each as six bytes. The host did the same to drafts, which it counts toward the same limit.

**Fix.** Both use one encoder without those escapes.

**Cost.** None.

**Test.** `TestMoveKeepsPreferencesThatJSONWouldEscape`.
