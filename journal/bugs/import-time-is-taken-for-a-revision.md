# A resumed move to the reference PDS blamed another device

**Found by** following a lead of an independent, model-run test of the fixes of moves.

**Symptom.** The response of an import was lost, and the owner kept posting. The next run failed with "later revision".

**Cause.** That host reports the time of an import as its revision.

**Fix.** The command reads the signed head before it refuses.

**Cost.** One request in that case.

**Test.** `TestReportedTimeOfAnImportIsNotTakenForALaterRevision`.
