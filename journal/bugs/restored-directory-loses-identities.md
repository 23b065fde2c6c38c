# A restored directory loses identities that other nodes hold

## Found by

The journal recorded the limit of 1,000 entries. Independent, model-run tests of operations and of leads from reading the code
showed the other cases.

## Symptom

After a restore, acknowledged identities gave 404, and the view or relay that had merged them applied no commit again. That
happened with more than 1,000 entries that no relay had, with a partitioned view after a burst, with a view that was paused during
the recovery, and with a relay that had registered within a minute of another one stopping.

## Cause

A view kept only its last 1,000 entries, and a partition only the ends of filtered pages. Relays refreshed their list of copies
once a minute. And once the directory had accepted one new operation, nothing could join the two logs.

## Fix

A view keeps its last 100,000 entries, or the leaves of those that a filtered page omitted, and returns them page by page. While no relay keeps up, a partition reads whole pages, and fills the gaps that filtered ones left. Relays refresh their
list every 5 s.

After a fork, a node finds the common prefix with the directory's frontiers, and submits its lost operations as ordinary ones.
Once the directory's log has every operation that the node had merged, the node merges the others and continues on that log. They
get positions after its former end in the order of changes, which its readers have already passed.

A directory that refuses one of those operations still stops the node, because continuing would undo an acknowledged change of an
identity. That happens if the same identity was changed again after the restore, with a key of the same or a higher rank.

## Alternatives and mistakes

Reasoned only. Waiting for views as for relays would let any stopped view block the directory. Emptying a forked mirror would
accept a rollback of a key rotation, which is what the signed log exists to prevent.

An independent, model-run check found two gaps in the first version. A view discarded the entries that a relay had, and so could not find
the common prefix after that relay had repaired a fork (`TestPartitionContinuesAfterAForkWhoseEntriesOnlyItsRelayHad`). And a new leader
of an indexer used a replicated cursor from the lost branch, and skipped a key rotation. The sink now stores its last identity change
too, and repeats the last 200,000 positions unless the mirror has it there (`TestCursorFromAnotherBranchOfTheDirectorySkipsNoChange`).

## Cost

A view stores up to 100,000 entries (about 64 MB before compression). While every relay is down, a partition reads those of all slots.
A resubmitted operation gets a new timestamp, so its recovery window starts again. The fork still leaves its evidence and alarm.
No change of format.

## Tests

`TestReplicaReturnsEveryEntryThatItsRelayLacks`, `TestPartitionStoresEverySlotWhileItsRelayIsDown`,
`TestReplicasSubmitLostOperationsAndContinueAfterAFork`, `TestReplicaStaysStoppedWhileTheDirectoryRefusesAMergedOperation`

## What remains

`TestKnownIssueConflictingChangeAfterARestoreStopsANode` is expected to fail. Two attempts let the node continue. Both made that test's barrier pass, and were discarded:

- The mirror kept its own version of the identity. The barrier then passed without an acknowledged move, and the node still named the former host.
- The mirror took the directory's version. That undid an acknowledged key rotation, and the change got a position that readers had already
  passed, so `ChangesSince` never reported it.

No chain holds both operations, so no barrier of the whole node can be true. The node also gets the same input from a directory that
helps the holder of a replaced key (`TestReplicaStaysStoppedWhileTheDirectoryRefusesAMergedOperation`, which both attempts failed).
Failing only that identity's barriers was not built: a ready node would show that account without its later deletions, indefinitely.
