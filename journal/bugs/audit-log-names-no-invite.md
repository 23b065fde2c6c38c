# The audit log did not say which invite code was created or disabled

**Found by** an independent, model-run test of moderation.

**Symptom.** Its entries had only a count.

**Cause.** A code is a secret, and was left out.

**Fix.** An entry has the fingerprints of its first 100 codes.

**Cost.** None.

**Tests.** `TestAuditLogNamesAnInviteCodeByItsFingerprint`.
