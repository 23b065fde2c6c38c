# A move made every notification unread while the old host's view was down

**Found by** an independent, model-run check of recorded requests.

**Cause.** The host forwarded `includeSeenSet=stored` to its view, which only echoed the host's own state, and the clients ignore a failure of that read.

**Fix.** The host answers that request itself, with no notifications, as it already did for an inactive account.

**Cost.** None. An old host of an earlier release still needs its view.

**Test.** `TestMoveKeepsNotificationsReadWhileTheOldHostsViewFails`.
