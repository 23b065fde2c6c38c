# A view dropped `Mumble-Incomplete` after an import that had supplied nothing

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** With `--import-from` a view that lacked a dead host's accounts too, their replies, likes and follows were omitted without a mark.

**Cause.** Every account that the named view reported as unknown counted as a sign-up during the outage.

**Fix.** That holds only if the view has other accounts of the host, and neither it nor an old disk has a revision of this one. Otherwise the host's backfill stays incomplete.

**Cost.** Responses stay marked for as long as they do without `--import-from`. A named view that has lost only some of a host's accounts still looks complete.

**Tests.** `TestOmissionsStayMarkedWhileTheNamedViewCannotSupplyAnAccount`.
