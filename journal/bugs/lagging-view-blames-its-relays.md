# A view that was behind demoted honest relays, and fetched undamaged repositories

**Found by** an independent, model-run test on 33 machines with disks of 8 GiB. While the accounts were loaded, one view demoted both of its relays, and fetched from hosts 27,700 times.
Its log said that it could not spool. The other causes were found by reading, and by logging the reason for each fetch in `purge-and-catch-up-half.yaml`.

**The invariant.** A repository is fetched only if no relay can still supply one of its commits. A relay is never blamed for a commit that it has delivered.

| Cause | Fix | Test |
|---|---|---|
| The spool grew only while its whole capacity of 8 GiB was free | It takes up to half of the space above the disk's floor, so its commits still fit the store | `TestSpoolTakesHalfOfASmallDisk` |
| Only bulk frames were copied before their relay trimmed them | Every announced frame is | `TestLateOrdinaryCommitsAreCopiedBeforeTheyAreTrimmed` |
| Without a spool, the fair order left the oldest frames until last | Expiring frames then have the weight of live work in the backlog's queues | `TestExpiringFramesGoFirstWithoutASpool` |
| One trimmed frame discarded its whole request, and every request for 2 s. For 30 s, no frame of that relay counted as delivered | A frame that has waited 500 ms in the view and is gone costs only itself. The audit then waits for another relay's copy | `TestTrimmedFramesCostOnlyTheirAccountsAndDemoteNoRelay` |
| The audit took a frame that the view had discarded for one that the relay had withheld | A relay is accountable only for commits that were created after the view last discarded one of its frames | `TestRelayIsNotDemotedForCommitsThatTheViewHasDiscarded` |
| A new account was exported if its `#account` event came 300 ms before its first commit, or if it was listed while that commit waited for the host's confirmation | Those repairs wait while the host's head is in transit, like any other that only a hint has started | `TestNewAccountWhoseFirstCommitIsLateIsNotExported` |
| A provisional commit overtook older ones of its account, and the gap was repaired while those waited in the backlog (19 and 29 fetches in two catch-ups) | A gap waits for a reliable relay's deferred commits inside it, for up to 2 minutes. One that a provisional commit has opened waits 10 s for the relay's log | `TestGapThatDeferredCommitsCloseIsNotRepaired`, `TestGapBeforeAProvisionalCommitWaitsForTheRelaysLog` |
| A relay that catches up serves its accounts in turn. Those that had not had their first turn looked skipped (131 fetches of one view on 33 machines, inferred from 3 in a local run) | The audit waits while a relay keeps beginning further accounts' backlogs of that host, and for 3 s after an outage of the directory | `TestAccountThatARelaysCatchUpHasNotReachedIsNotFetched` |
| A relay on a small disk trimmed frames without a warning | See [that entry](relay-on-a-small-disk-stalls.md) | |

**Why a lying relay gains nothing.** A frame that it calls trimmed is dropped at once, which starts the repair sooner. A frame that it lacks within 500 ms of announcing it still makes it unreliable.
The first version let it keep an account waiting behind such frames; the account's next turn now goes to another relay (`TestRelayThatCallsForgedFramesTrimmedDelaysNoAccount`).
It can avoid being *reported* as demoted that way, which changes no wait.

**What remains.** Commits that have left every relay's log and found no room in the spool exist only on their hosts, and are fetched.

**Cost.** 40 bytes for each announced commit in the backlog, and up to half of a small disk's free space.
