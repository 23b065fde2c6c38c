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

**Not fixed:** the delayed notification. It needs each view to order notifications by arrival, which the lists that they are
merged from do not store. No attempt has been made.

## Cost

Two requests for each move.

## Tests

`TestMoveKeepsNotificationsRead`; in `test/browser`, "a move keeps notifications read";
`TestKnownIssueDelayedNotificationArrivesAsRead`.
