# A restore left a departed account's copy outdated, without a mark

**Found by** an independent, model-run check of a record against the promises.

**Symptom.** An identity named another key or host during a restore, and its owner then undid that. The host served the backup's repository as active,
and every view went back to it, although the relay had the later commits.

**Cause.** For an account that had left, the recovery took the relay's export and every missing revision for those of the new host.

**Fix.** The seal has this host's own last revision. The recovery imports an export up to it, and marks a copy below it as `desynchronized`.

**Cost.** Such a former copy cannot be read publicly. That is the usual outcome: a relay replaces its export with the new host's, and
gives that of an unverified account only to the identity's current key.

**The same mistake** kept a relay that responded after `--recovery-timeout` from being asked for an account that had left meanwhile. It now is.

**Tests.** `TestRestoreCompletesOrHidesTheCopyOfADepartedAccount`, `TestLateRelayCompletesOrHidesTheCopyOfAnAccountThatLeftMeanwhile`.
