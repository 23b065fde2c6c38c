# The move of an inactive account made every notification unread

**Found by** an independent, model-run test of the clients.

**Symptom.** As in the title. The same test showed that a restore returns the read state to that of the backup.

**Cause.** A move reads that state through the view, which refuses an inactive viewer. No seal has it.

**Fix.** The host itself answers `includeSeenSet=stored` for a deactivated or taken-down account. The restore is not fixed.

**Failed attempt.** A prototype kept the read state in the account's seal, and a restore recovered it. It was dropped: a seal travels in a public
`#account` event, so each `updateSeen` published when its user read notifications. With 200 KiB of preferences, it also sent 205 kB to every subscriber.

**Cost.** None.

**Tests.** `TestMoveOfAnInactiveAccountKeepsNotificationsRead`. `TestKnownIssueRestoreMakesNotificationsUnread` is expected to fail.
