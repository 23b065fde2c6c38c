# The audit log did not say which invite code was disabled

**Found by** an independent, model-run test of moderation.

**Symptom.** Its entries had only a count.

**Cause.** A code is a secret, and was left out.

**Fix.** The entry has the fingerprints of its first 100 codes. `getInviteCodes` already says who has created each code, and when.

**Cost.** None.

**Tests.** `TestAuditLogNamesADisabledInviteCodeByItsFingerprint`.
