# Suspected bugs of relays and ingestion

A model-run reading of the code and of this journal listed these.

| Suspect | Outcome | Evidence |
|---|---|---|
| Slow hosts stall a relay | True for seals; fixed | [slow-hosts-starve-others.md](slow-hosts-starve-others.md) |
| 200 slow hosts hold every repair request | True after one failure; fixed | The same |
| A relay's crash loses repair markers | Fixed with the seals | `TestLogHoldsNoBatchThatFollowsOneWhichACrashCanLose` |
| 128 MiB of seals in one batch stop a relay | Fixed with the seals | `TestSealsOfOneBatchMayExceedTheSizeOfAnEvent` |
| `getRecoveryData` reveals a taken-down account's commit | Fixed | `TestSkippedCommitsOfAnInactiveAccountAreNotPublic` |
| A host without `getRepoStatus` is not repaired | Fixed | [standard-host-is-not-audited.md](standard-host-is-not-audited.md) |
| 4,096 failing repairs block the others | Fixed up to 32,768 per host | [broken-accounts-hide-host.md](broken-accounts-hide-host.md) |
| An unread `getCommits` response holds the relay's slot | Refuted by reading | The slot is released before the response is written. A recovering host asks only for heads, which need no slot. |
| A relay that never heard of a host counts as read | True by reading | It has nothing to wait for; see [host-restore.md](host-restore.md). It must not stand in for a relay that has banned the host. |
| A banned host's accounts give 503 after a view's reboot | Intended | Only the host can confirm a disk that may be old; see [unconfirmed-account-is-served.md](unconfirmed-account-is-served.md). |
| Quota usage restarts with each leader | A documented limit | |
| An empty relay whose clock went back reuses sequence numbers | **Open**, if the clock is behind its last start | `TestKnownIssueEmptyRelayWhoseClockWentBackLowersItsSequenceNumbers`. It has no state to compare the clock with. No fix was tried. |
| One account's backlog above an eighth of the budget is fetched | **Open** | `TestKnownIssueAccountAboveItsShareOfTheBacklogIsFetched`. Keeping it in memory would stop the stream for all. The spool of [deferral.md](deferral.md) was removed, and no other fix was tried. |
| A view fetches because of its own load | True after a long pause; fixed | [paused-view-drops-its-backlog.md](paused-view-drops-its-backlog.md). A view that was stopped for 99.5% of 20 s, at 600 commits/s, fetched no content. |
| A view makes many fetches when both relays are paused | Intended after 10 s, so that it converges without relays | One pause of 20 s at 600 commits/s gave 5,330 fetches, and none after it. Higher rates were not repeated. |
| A relay's subscribers stay behind | Not repeated | Announcements ended it; see [barrier-candidates.md](barrier-candidates.md). |
| A host's backlog never drains at 142 ms and 21 MB/s | **Open**, by reading | A host's stream is one connection, which the kernel's buffers limit. |
| A standard relay's backlog delays its live commits | **Open**, by reading | Its stream is ordered, and has no announcements. |
