# Notifications were read before they were seen, and new after a move

## Found by

An independent, model-run test of the web client in Chromium.

## How it showed

A reply that its host delayed by 4 s arrived as read, because the recipient had read a later one. After a move, every notification
was new.

## Cause

The read state is one time, and a notification's time is that of its record, not of its arrival. That time is no preference, so a
move did not copy it.

## Fix

Both clients read `seenAt` through the old host, and send it to the new one. A failure of either call does not stop the move.

For delays, the host also stores a `seenSet`: 6-byte hashes of the newest 100 notifications when the viewer read them, and the time of
the oldest. A later notification that is not in the set is unread, whatever `seenAt` says. The view makes and reads the set. The web client sends the set of the page that it showed. For other clients the host fetches the current one in
`updateSeen`, so what arrives between their page and that call counts as read.

At first the host replaced its set by each new one, and a move copied only the time. An independent, model-run test of that made read
notifications unread with a smaller set: from a second tab, from a view in its backfill, or after the deletion of one of 101 posts. The
host now keeps the union, and a move copies it.

## Alternatives

Ordering by arrival was rejected by reasoning. It adds a time to every stored like, differs between views, makes everything new after a
rebuild, and is still wrong when one partition's feed reaches a query node later than another's.

With only `seenAt`, no fix is possible. A client may send the `indexedAt` of the newest notification that it has shown. That request is the same
whether it read before or after an older one arrived, and treating both as unread would leave it no way to mark that one as read.

## Cost

Two requests for each move, one read of the view for an `updateSeen` without a set, and up to 1,611 bytes for each account and each
proxied read of notifications. The set is stored from format 4 on. A client that passes only `seenAt`, as behind a standard host, is judged by time alone.

## Tests

`TestMoveKeepsNotificationsRead`, `TestMoveKeepsADelayedNotificationUnread`, `TestDelayedNotificationArrivesAsUnread`, `TestNotificationOutsideTheSeenSetIsUnread`; in `test/browser`,
"a move keeps notifications read" and "a delayed notification is new once".
`TestKnownIssueDelayedNotificationArrivesAsReadWithoutASeenSet` is expected to fail.
