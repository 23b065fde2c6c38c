# A restore skips the commits of an account with a superseded deletion

**Found by** an independent, model-run test of restores.

**Symptom.** An account is deleted during an upgrade, which is rolled back. It posts before and after a backup, which the new release restores.
The second post is lost, and the host accepts writes on the older head without logging an error. Before 3554ae2, the whole account was erased.

**Cause.** `compareHead` takes `latest` from the deletion's seal and returns at `latest.Deleted`, so it sets neither `missingRevs` nor
`provenRevs`. `updateFromSeal` then keeps the account because of `isSupersededDeletion`.

**Fix.** Open and untried. Suggested: `compareHead` treats `seal` as nil if `account != nil && isSupersededDeletion(account, seal)`.

**Test.** `TestKnownIssueSupersededDeletionSkipsCommitRecovery`, whose backup is a copy of the disk.
