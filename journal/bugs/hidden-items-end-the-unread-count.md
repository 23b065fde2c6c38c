# Hidden notifications end the unread count

**Found by** an independent, model-run test of queries.

**Symptom.** After 2,000 replies by a blocked account, `getUnreadCount` was 0, although three earlier replies were unread.

**Cause.** Blocks apply on read, and the count examines at most 2,000 items.

**Failed attempt.** Without that limit, this case gave 3 in 18 ms on separate processes. With 60,000 such replies, each of three reads gave 503 after 10 s.
Clients poll this method, so a blocked account could occupy a view with them. The change was undone.

**Mitigation.** A count that reaches the limit has `Mumble-Incomplete: totals`.

**Test.** `TestKnownIssueUnreadCountEndsAfter2000HiddenItems`.

A later change [added a cursor](../decisions/notifications-by-recipient.md), and replaced that test.
