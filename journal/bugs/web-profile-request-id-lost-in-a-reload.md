# A delayed profile save undid later edits after a reload

**Found by** an independent, model-run test of the fixes of the clients.

**Symptom.** A failed save was repeated after a reload, and then reverted. The delayed request restored the mistake.

**Cause.** The unconfirmed request ID was only in memory.

**Fix.** It is also in `localStorage`, per account.

**Cost.** None.

**Tests.** In `test/browser`: "an unconfirmed profile write that is repeated after a reload does not undo a later edit".
