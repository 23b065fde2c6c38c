# An import revived a deleted account, and adopted another operator's takedown

Found by an independent, model-run test of the fixes of imports. 2ed7ce04 has both bugs.

## Symptom

A new view imported a dead host's accounts from two named views.

- One view lagged. The new view showed an account whose deletion the other reported.
- One view's operator had taken an account down. The new view stored that as the host's takedown, and never asked the other, which exported the same revision.

## Cause

A deleted head has no revision, so every earlier one outranked it. At equal revisions any inactive status won, and `getHeads` did not say whose takedown it reported.

## Fix

A deletion outranks every revision. A view marks its own takedown with `activeOnHost`, and that answer loses to any other of the same revision.
It still outranks a lower revision, which would bring deleted posts back.

## Cost

If a DID was deleted and created again, a named view that has seen only the deletion hides it until its host returns. That is rarer than the opposite lag, and publishes nothing.
A named view of an earlier release does not mark its takedowns.

## Tests

`TestDeletionAtOneNamedViewCountsAndItsOwnTakedownDoesNot`.
