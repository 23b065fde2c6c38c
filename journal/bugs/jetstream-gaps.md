# Jetstream silently skipped events

Found by an independent, model-run test of clients and of a view's history.

## Symptom

Events were missing after a pause of a leader, for a subscriber that connected while a partition was down, during an upgrade from
format 2, after a move, and for an account that was inactive when the view read its commits.

## Cause

A former leader sent its clock as the watermark. Feeds were opened one after another, each at its then current state. Changes of
format 2 have no time. A successor's feed began empty. Writes of inactive accounts were dropped for good.

## Fix

A leader samples its watermark, passes a read barrier, checks that its session is still the stored one, and only then publishes
it. No command gets a time below a published watermark.

The start of every feed is fixed before the handshake, which is refused while a partition is unavailable or at format 2. A change
without a time counts as after the cursor.

An importing partition copies the retained changes of its source into its own feed, and continues that feed from its activation
on.

Deletions of an inactive account are sent at once. Its other writes are noted, and a job repeats them in the feed at the
reactivation.

## Alternatives and limits

Refusing a cursor from before a move would make standard clients reconnect with it for ever. Sending the writes of an inactive
account would publish what was taken down. A partition that lost all its disks has no changes to replay. The noted writes first had a table of their
own, which a split or move lost; they are now in the checkpoint, like takedowns.

## Cost

Format 4 of the indexer. A leader of a group passes 20 read barriers a second, and an idle partition delays the stream by up to 50
ms more. A split or move also copies up to `--retention-bytes` of changes, whose retention then starts again.

## Tests

`TestWatermarkOfALeaderWithoutAMajorityStops`, `TestCommandIsNotOlderThanAnIssuedWatermark`,
`TestJetstreamIsRefusedWhileAPartitionIsUnavailable`, `TestSuccessorsRetainTheChangesOfTheirSource`,
`TestWritesOfAnInactiveAccountAreRepeatedAtItsReactivation`,
`TestWritesDuringATakedownAreRepeatedAfterAMove`,
`TestJetstreamSendsDeletionsOfAnInactiveAccountAndChangesWithoutATime`.
