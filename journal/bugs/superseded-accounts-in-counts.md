# A withheld account stayed in counts

Found by an independent, model-run test of reads and of synchronization, and an earlier entry of this journal, and reproduced by
an independent, model-run test.

## Symptom

After a change of key or host that no host confirmed, the likes, replies and follows of the account left the lists and stayed in
the counts. `getList` showed a member twice.

## Cause

Only an inactive account lost its entries. The index of list items kept one entry per record.

## Fix

From format 4 on, an account that awaits its host loses its entries like an inactive one, and the migration does that for those
that already wait. List items are distinct by member.

## Cost

A change of key or host removes and restores the account's entries, and the account stays withheld until that has ended. An
account that is unconfirmed after a start from an old disk stays in counts, since that would otherwise rewrite the whole partition
twice.

## Tests

`TestSupersededAccountLeavesCounts`, `TestDistinctByValueListsEachValueOnce`, `TestListHasEachMemberOnce`.
