# A restore silently undid a second import, or the last commits of a move

**Found by** an independent, model-run test of the fixes of restores.

**Symptom.** The backup had an import. A later import, or the commits that `submitPlcOperation` had fetched, were missing after a successful activation.

**Cause.** Neither changes the [revision floor](restore-undoes-older-import.md), so no seal showed them.

**Fix.** Until the activation, the account's details hold the imported head and the fetched revision. A restored host that lacks that head answers `RepoBehind`,
also after a new import below that revision.

**Cost.** One more seal for each further import, and for the fetch of a move.

**Tests.** `TestRestoreReportsALostSecondImport`, `TestRestoreReportsLostFetchedCommitsOfAMove`.
