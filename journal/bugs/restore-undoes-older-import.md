# A restore silently undid the import of an older export

**Found by** a model-run test of a lead from a review of restores.

**Symptom.** An owner imported an older export, and the host was lost before the activation. After the restore, the activation published the records from before the import.

**Cause.** No relay has such an import, and only a higher revision showed a loss.

**Fix.** The seal's revision floor shows the import. The account then lacks commits: `activateAccount` gives `RepoBehind` until the owner imports again, or gives it up.
A second restore keeps that refusal for any desynchronized account.

**Cost.** The import of an unchanged export must be repeated too.

**Related.** The same random histories found a false `RepoBehind`: an inactive account's only commit, recovered from an export, was taken for a placeholder.

**Tests.** `TestRestoreReportsTheLostImportOfAnOlderExport`, `TestFirstCommitFromAnExportIsNoPlaceholder`.
