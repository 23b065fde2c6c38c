# A change of an identity was reported as not applied, and took effect

**Found by** an independent, model-run test of durability under faults of the archive.

**Symptom.** The archive failed between the two archived steps of `updateHandle` or `rotateSigningKey`. The response was "the change was not applied", but the directory had published it, and the host adopted it later.

**Cause.** `convertErrorAfterEffect` knew the errors of a lost leadership, but not that of the archive.

**Fix.** After the directory has the operation, a refusal for lack of the archive becomes `OutcomeUnknown`, and says to repeat the request. That covers `submitPlcOperation`, and the later steps of `activateAccount`.

**Cost.** None.

**Test.** `TestChangeThatTheDirectoryHasPublishedIsNotReportedAsRefused`.
