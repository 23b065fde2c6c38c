# Suspected bugs of relays and ingestion

A model-run reading of the code and of this journal listed these.

| Suspect | Outcome | Evidence |
|---|---|---|
| Slow hosts stall a relay | True for seals; fixed | [slow-hosts-starve-others.md](../bugs/slow-hosts-starve-others.md) |
| 200 slow hosts hold every repair request | True after one failure; fixed | The same |
| A relay's crash loses repair markers | Fixed with the seals | `TestLogHoldsNoBatchThatFollowsOneWhichACrashCanLose` |
| 128 MiB of seals in one batch stop a relay | Fixed with the seals | `TestSealsOfOneBatchMayExceedTheSizeOfAnEvent` |
| `getRecoveryData` reveals a taken-down account's commit | Fixed | `TestSkippedCommitsOfAnInactiveAccountAreNotPublic` |
| A host without `getRepoStatus` is not repaired | Fixed | [standard-host-is-not-audited.md](../bugs/standard-host-is-not-audited.md) |
| 4,096 failing repairs block the others | Fixed up to 32,768 per host | [broken-accounts-hide-host.md](../bugs/broken-accounts-hide-host.md) |
| An unread `getCommits` response holds the relay's slot | Refuted by reading | The slot is released before the response is written. A recovering host asks only for heads, which need no slot. |
| A relay that never heard of a host counts as read | True by reading | It has nothing to wait for; see [host-restore.md](../decisions/host-restore.md). It [no longer stands in](../bugs/empty-relay-beside-a-ban.md) for a relay that has banned the host. |
| A banned host's accounts give 503 after a view's reboot | Intended | Only the host can confirm a disk that may be old; see [unconfirmed-account-is-served.md](../bugs/unconfirmed-account-is-served.md). |
| Quota usage restarts with each leader | A documented limit | |
| An empty relay whose clock went back reuses sequence numbers | Fixed if the directory's clock is right; otherwise **open** | [empty-relay-clock.md](../bugs/empty-relay-clock.md) |
| One account's backlog above an eighth of the budget is fetched | True; fixed | [overtaken-account-is-fetched.md](../bugs/overtaken-account-is-fetched.md), [relay-backlog-delays-host.md](../bugs/relay-backlog-delays-host.md) |
| A view fetches because of its own load | True after a long pause; fixed | [paused-view-drops-its-backlog.md](../bugs/paused-view-drops-its-backlog.md). A view that was stopped for 99.5% of 20 s, at 600 commits/s, fetched no content. |
| A view makes many fetches when both relays are paused | Intended after 10 s, so that it converges without relays | One pause of 20 s at 600 commits/s gave 5,330 fetches, and none after it. Higher rates were not repeated. |
| A relay's subscribers stay behind | Not repeated | Announcements ended it; see [barrier-candidates.md](../decisions/barrier-candidates.md). |
| A host's backlog never drains at 142 ms and 21 MB/s | **Open**, by reading | A host's stream is one connection, which the kernel's buffers limit. |
| A standard relay's backlog delays its live commits | **Open**, by reading | Its stream is ordered, and has no announcements. |

## Later leads

Model-run checks of the fixes listed these.

| Suspect | Outcome | Evidence |
|---|---|---|
| The absence of a `did:web` document is cached for 2 minutes | True for one minute; now 10 s | [unfetched-account-is-not-found.md](../bugs/unfetched-account-is-not-found.md) |
| One slow document turns off a relay's pacing of its host | True by reading, for 30 s; not reproduced, not changed | Other `did:web` accounts of that host then lose inputs beyond their queue, which a repair fetches. Pacing would let one document pause the host; see [web-commits-are-dropped.md](../bugs/web-commits-are-dropped.md). |
| An erased account that returns at an equal revision stays deleted | Refuted | `TestErasedAccountThatReturnsAtItsRevisionIsShown` passed without a change. |
| A restart forgets that an erased account is back at a lower revision | Refuted | The stored set of unconfirmed accounts has it. `TestErasedAccountAtALowerRevisionStaysUnconfirmedAfterARestart` passed without a change. |
| `pendingGaps` stays above zero with a host of release e71e2c6 | Right while that release runs; fixed for afterwards | [postponed-gap-is-not-retried.md](../bugs/postponed-gap-is-not-retried.md) |
| Jetstream sends deletions of a taken-down account | Intended for announced records; fixed for the others | [jetstream-names-records-of-hidden-account.md](../bugs/jetstream-names-records-of-hidden-account.md) |
| `subscribeChanges` shows what is taken down | Refuted for records; for accounts only by reading | `TestSnapshotOmitsARecordThatIsTakenDown`. A hidden account's messages have no operations. A replay from an earlier cursor, on either stream, repeats a record and then its removal. |
| A new view reports no revision of a deactivated account | True by reading; documented | Its host serves no signed head, and a view reports only verified revisions. |
| `StallPool` aborts transfers that make progress | True; fixed up to half of its capacity | [stalled-clients-displace-a-slow-one.md](../bugs/stalled-clients-displace-a-slow-one.md) |
| A relay throttles a host for 30 s after a restore | Not reproduced with up to two key rotations | Four restores of a real host each left the status `active`. Other work found that it takes four rotations, after which a restore publishes a `#sync` of a key that the relay no longer knows. |
| `mumble trace` misses an unconfirmed account | True; fixed | [trace-misses-unconfirmed-account.md](../bugs/trace-misses-unconfirmed-account.md) |
| A single directory's clock closes recovery windows | True; **open** | [directory-clock-ahead.md](../bugs/directory-clock-ahead.md) |
| A directory without its key starts a second log | Fixed while a relay runs; otherwise **open** | [directory-without-key-starts-second-log.md](../bugs/directory-without-key-starts-second-log.md). A backup from before the key is the same case. |
| A removed member of a directory passes barriers | Fixed earlier | A real removed member was not ready, and its `/export` never lacked a later operation; see [removed-member-stays-ready.md](../bugs/removed-member-stays-ready.md). |
| An unread `/export` holds memory | Fixed earlier for every response; not repeated | [slow-clients-hold-memory.md](../bugs/slow-clients-hold-memory.md) |
| The bugs of elections and old disks also affect directories | Fixed there too | [suspects-of-hosts.md](suspects-of-hosts.md) |
| An empty relay knows only a host's member that is down | **Open**; no fix was built | The relay answers 503. A member would have to announce itself in `requestCrawl`, and the relay would have to trust its stream and seals without the host's URL. That is a new extension with a new trust decision. |
| A stalled labeler that never sends `FutureCursor` counts as complete | **Open**; no fix exists | [incomplete-labelers.md](../bugs/incomplete-labelers.md) |
| A relay calls a deactivated account that rotated its key `desynchronized` | True by reading; not changed | It is inactive either way. No head of the new epoch can be verified, and the stored status may be from the former one. |
| A relay sends no `#sync` after an account returns | True; fixed | [relay-omits-sync-after-return.md](../bugs/relay-omits-sync-after-return.md) |
| One failing page of `listRepos` stops a host's sweep | True; fixed | [failing-page-stops-sweep.md](../bugs/failing-page-stops-sweep.md) |
| Hanging handles use up the timeout of their batch | True; fixed | [hanging-handles-fail-their-batch.md](../bugs/hanging-handles-fail-their-batch.md) |
