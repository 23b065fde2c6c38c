# A takedown that was imported from another view could not be reversed

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** Both operators reinstated the account, and the importing view still said that its host had suspended it.

**Cause.** The named view's own takedown was stored as the host's status, and a stored account is not requested again.

**Fix.** Such an answer says nothing about the host, so the account stays unknown, and the views keep being asked. Reinstating an unknown account succeeds.

**Cost.** That account gives 503 instead of 400, until a view supplies it or its host counts as gone.

**Tests.** `TestAccountIsImportedOnceTheNamedViewHasReversedItsOwnTakedown`.
