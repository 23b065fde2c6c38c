# A restore never ended after a start on an empty disk

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A host ran briefly on an empty disk, and was then restored. It waited for the seal of a deletion that had not happened.

**Cause.** The relay took `notFound` for a deletion. That answer has no [`sealedAt`](restore-waits-for-unconfirmed-activation.md), so no seal was late enough.

**Fix.** A Mumble host answers `deleted` for a deleted account. The relay therefore gives `notFound` a time below every seal, unless an earlier inactive status still needs one.

**Cost.** None.

**Test.** `TestRestoreDoesNotWaitForTheSealOfAnAccountThatAHostDenied`.
