# A view never erased an account whose owner had emptied it

## Who found it

An independent, model-run test of recorded requests.

## How it showed

An owner deleted every record and then the account. The records stayed in the store's files on all members.

## Cause

Only the removal of a record from a deleted account marked its ranges for erasure, and only the removal of an entry scheduled the
compaction of the lists.

## Fix

The purge of a head does both, whatever it removes. The migration to format 4 marks the ranges of all deleted accounts, and the lists,
because it cannot tell which of them were purged without records.

## Cost

Such an account now causes the compactions that any other deleted account does. The number of its former entries is unknown, so
they count as one and usually wait the full 24 h. A partition with any deleted account compacts its lists after the upgrade.

## Test

`TestPurgeOfAnEmptiedAccountReclaimsItsRecordsAndEntries` and `TestMigrationToFormat4ReclaimsDeletedAccounts` in `internal/view/indexer/repostore`.
