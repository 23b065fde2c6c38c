# A late relay fenced new accounts repeatedly

**Found by** an independent, model-run test of the fixes of restores.

**Symptom.** With an unsigned revision far ahead, a late relay hid an account that was created after the restore, and again after each activation.

**Cause.** [Such claims](restore-forks-below-unsigned-revision.md) were believed for every account, in each repetition of a failing comparison.

**Fix.** They are ignored for a head that was signed since the restore. A relay can still hide any other account once.

**Rejected.** An upper bound on the revision: a relay can lie below it, and a host whose clock is behind would ignore true claims.

**Test.** `TestUnsignedRevisionDoesNotFenceAHeadSignedSinceTheRestore`.
