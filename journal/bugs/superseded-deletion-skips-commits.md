# A restore skips the commits of an account with a superseded deletion

**Found by** an independent, model-run test of restores.

**Symptom.** An account is deleted during an upgrade, which is rolled back. It posts before and after a backup, which the new release restores.
The second post is lost, and the host accepts writes on the older head without logging an error. Before 3554ae2, the whole account was erased.

**Cause.** `compareHead` takes `latest` from the deletion's seal and returns at `latest.Deleted`, so it sets neither `missingRevs` nor
`provenRevs`. `updateFromSeal` then keeps the account because of `isSupersededDeletion`.

**Fix.** A comparison decides once, after it has read the seals, which deletions are superseded. It recovers the commits of those accounts without that seal.
Ignoring the seal only in `compareHead` would not suffice: the signature check and `getRecoveryData` also take the account's key from it, and a deletion has none.

**Cost.** None beyond the recovery of those commits.

**Test.** `TestCommitsAfterASupersededDeletionAreRecovered`, whose backup is a copy of the disk.
