# A write during a second upgrade erased a revived account

**Found by** a model's reading of the code, during the fix of [skipped commits](superseded-deletion-skips-commits.md).

**Symptom.** An account was deleted during an upgrade, which was rolled back. It then posted. It posted again in the first seconds of the second upgrade, and the host erased it.

**Cause.** A commit supersedes a deletion only if it precedes the recovery. The check read only the head, so a later commit hid the one that counted.

**Fix.** `FindRevBefore` follows the commit links to the last revision before the recovery.

**Cost.** One read for each commit of such an account since the recovery began. The links expire with the host's event log, and end at a `#sync`.

**Test.** `TestSecondUpgradeKeepsARevivedAccountThatWritesDuringIt`.
