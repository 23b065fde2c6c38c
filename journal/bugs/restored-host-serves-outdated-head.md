# A restored host served a head that it knew to be outdated

**Found by** an independent, model-run test of the recorded limits. Tests of clients and of recorded histories found the moves.

**Symptom.** The host refused the account's writes, but served its old records, and a new view showed a deleted post. It also
signed a move of that head. If it had recovered no commit at all, `lacksCommits` was false, and a move back replaced the only
complete copy with an empty repository.

**Cause.** The knowledge was in a row that only `activateAccount` read, and that named a head.

**Fix.** Such an account has the status `desynchronized` until it is activated, so public reads fail and views hide it. Its owner
can still export. The host neither signs nor accepts a move of it, and the row also covers an account without a head. Accounts that
format 3 only fenced are hidden after the upgrade.

**Cost.** A field of the account, in format 4. A view that had the later commits hides the account too.

**Test.** `TestRepositoryThatLacksCommitsIsNeitherServedNorMoved`.
