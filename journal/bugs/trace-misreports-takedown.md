# `trace` took a takedown for a missing commit

**Found by** an independent, model-run test of upgrades and the operator's tools.

**Symptom.** For an account that a view had taken down, it said that the commit had not arrived. A record that the host had taken down
was "deleted or never written".

**Cause.** Both texts were the default for any other cause.

**Fix.** It names the takedown, and calls a record deleted only after `RecordNotFound`. A node's status does not say who took an
account down, so the text names both possibilities.

**Cost.** None.

**Tests.** `TestTakedownIsNotReportedAsAMissingCommitOrRecord`.
