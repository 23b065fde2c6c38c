# An account that was inactive without a known reason stayed unknown

**Found by** an independent, model-run test of operations.

**Symptom.** A `desynchronized` account with an unverified key gave 503 indefinitely, and made every list of the view incomplete.

**Cause.** An empty status name counted as possibly active, but also stands for every reason that Mumble does not store.

**Fix.** `IsUnknown`, `listRecords` and the check of the viewer test whether the account is active.

**Cost.** None.

**Test.** `TestAccountThatIsInactiveWithoutAReasonIsNotUnknown`.
