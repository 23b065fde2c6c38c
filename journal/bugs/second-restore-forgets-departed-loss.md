# A second restore took a departed account's outdated copy for complete

**Found by** an independent, model-run test of the fixes of hosts.

**Symptom.** `lacksCommits` was true after one restore, and false after a change of the identity and a second restore of the same backup.

**Cause.** The new seal had the outdated revision, and its `desynchronized` flag was not compared for an account that had left.

**Fix.** That flag marks the copy as incomplete whether or not the account has left.

**Cost.** None.

**Test.** `TestSecondRestoreKeepsTheCopyOfADepartedAccountIncomplete`.
