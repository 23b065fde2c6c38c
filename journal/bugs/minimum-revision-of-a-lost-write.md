# A minimum revision of a lost write was met

Found by an earlier entry of this journal, and reproduced by an independent, model-run test.

## Symptom

An account posted, lost its host, and moved from an older backup. A read with the revision of that post got 200 without it.

## Cause

A request names no epoch, and the first revision of the new host was higher.

## Fix

If the first head of an epoch arrives as a snapshot, the view checks whether it undoes the end of the stored history. If the
newest records are gone, the revisions since their creation are lost. If it changes another stored record, the last revision is
lost, unless that created a record which is kept. A minimum revision in that range gets `NotYet`.

Signed `prev` links decide first. If the first commit of an epoch names the view's head as its parent, only a former host can have
issued a revision between the two, so those are lost, also if the view never received them. If the commits from `getCommits` link
the new head to the view's, nothing is lost, whichever key signed them.

## Alternatives and limits

The first version took any deletion or update in the snapshot for a loss. An independent, model-run test showed that an edit right
after a complete move then made older revisions fail for good.

A view that never received the lost write has no evidence of it if it also lacks the backup's last commit, or if the new host signs
no `prev`. It still compares the revision by number. So it does for a lost update or deletion that was not the last write. Refusing
every revision that a view has not seen would fail the last writes before most complete moves. No general fix exists without an
epoch in the request.

A further independent, model-run test stopped a view until the account had written on its new host. A host announces its first commit
only by a `#sync`, so the view now also uses a relay's `#sync` that precedes its repair. That gave `NotYet` in four of six runs. In
one the repair presumably came first, and in one a key rotation had superseded the `#sync`. `getCommits` cannot supply that commit.

A [report from the new host](view-guesses-what-a-move-lost.md) has since settled most moves, and a
[marked revision](first-commit-after-a-restore.md) the restores whose lost commits no peer has received.

## Cost

A query node of release e71e2c6 cannot decode such an account, so query nodes are upgraded before indexers. Format 4 of the indexer, and 16 bytes for each change of an account's key or host, up to 32, in its row and in each of its changes.
If an account deletes its newest records on purpose before the view has fetched its new host, the view cannot tell that from a loss, and refuses the revisions that created them.

## Tests

`TestSnapshotThatUndoesWritesOfAFormerEpochLosesTheirRevisions`, `TestMinRevOfALostWriteIsNotMet`,
`TestRevisionThatTheFirstCommitOfAnEpochSkipsIsLost`, `TestSyncThatFollowsTheHeadIsReportedWithALaterHead`.
`TestKnownIssueMinRevOfALostWriteThatTheViewNeverReceivedIsMet` shows what remains.
