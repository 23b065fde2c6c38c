# A view of selected collections missed a takedown during its first export

**Found by** an independent, model-run test of ingestion. The account stayed visible, also after a restart.

**Cause.** An account was tracked only once it was stored. Until then the relay's filter omitted its `#account` event, and the audit ignored its hash.

**Fix.** It is tracked when its repair is scheduled, which precedes the first request.

**Cost.** An account that its host turns out not to have stays tracked until a restart.

**Test.** `TestTakedownDuringTheFirstExportOfASelectedAccountIsStored`.
