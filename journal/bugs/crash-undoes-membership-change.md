# A crash undoes a change of membership

## Found by

Independent, model-run tests of external conditions and of operations.

## Symptom

After `member add` or `member remove` and a crash of an idle group, a majority elected no leader. After a power loss, every member
waited for the removed one.

## Cause

A change takes effect when it is applied, but a commit index was stored only with the next entry. The poll at a start also used
the membership of the last flush, not that of the log.

## Fix

A change is acknowledged only after a further, empty entry has committed, whose fsync stores the commit index on a majority. A
starting member computes its membership from the committed part of its log, and reports that one.

## Alternatives and mistakes

Flushing the store at each change would cover only the members that have applied it, which at the acknowledgement may be the
leader alone.

## Cost

One more commit per change. Earlier releases apply the empty entry as they do that of a new leader.

## Tests

`TestPowerLossKeepsAnAcknowledgedRemoval`
