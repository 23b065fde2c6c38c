# A large audit log made a takeover permanent

**Found by:** an independent, model-run test of access control.

**Symptom:** After 950 padded operations, `account migrate --from-backup` and every host failed to read the identity's log, which never shrinks.

**Cause:** `plc.Client` read the log whole, up to 32 MiB.

**Fix:** The client decodes and validates one entry at a time, with a size limit and a timeout per entry only. Callers that need just the head or the keys retain no
operations. The directory's limit of 1,000 operations in 72 hours now counts nullified ones, because a thief with two keys could otherwise nullify and
repeat without end. Recoveries stay exempt, and so do the first rotation key's operations on a short chain, so that an owner can finish a move after
one.

**Rejected or failed:** Counting nullified operations without the second exemption let the thief block the owner's next operation.

**Cost:** After a flood of 1,000 operations, the other rotation keys wait for up to 72 hours, also after a recovery. Reading a log still takes time in
proportion to its length.

**Test:** `TestLargeAuditLogIsStreamed`, `TestNullifiedOperationsCountTowardTheLimit`.
