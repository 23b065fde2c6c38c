# Public routes did unbounded work without a turn

**Found by** a model that read the public routes after [replays had starved a host](replays-bypass-the-scheduler.md). Tests show the missing turns and limits. The delays were not measured.

| Role | Route | What one client could do |
|---|---|---|
| Host | `getCommits` | Read 10 million rows with one request and no bandwidth, also after leaving |
| Host | `getHeads`, `listChangedRepos`, `resolveHandles`, `describeRepo`, `repo.getRecord`, `checkAccountStatus` | Compete with commits by thousands of requests, each of up to 10,000 rows or a megabyte |
| Relay | `getCommits` | Hold the only scan of the log, which restores and moves need |
| Relay | `listHosts`, `listReposByCollection` | Keep the engine's mutex busy with listings of all hosts |
| Relay | `listRepos`, `listSeals`, the copy of the directory's log | Run without a turn, hold a page for each request, or fill a queue in front of a recovery |
| View | `getHeads` | Read 1,000 heads without a turn, in each of its slots |
| Directory | `/export/stream` | Take every subscription, and replay the log on each |
| Directory | `/export`, its channel, `/export/updates`, an identity's log, `/copies/entries` | Build or parse megabytes for each connection at once |

**Cause.** Each handler had to ask for a turn itself, and nothing checked that it did.

**Fix.** `clientlimit.WithTurns` ends a request's turn at its first write or its return, and a handler calls `TakeTurn` after its waits. A response is built within its turn, which also bounds how many are in memory.
Concurrent listings of a relay's hosts share one, and take at most a tenth of the mutex. [The decision](../decisions/work-of-clients.md) has the rest.

**Cost.** A turn for each such request. A barrier that is at most 16 entries behind takes none. A relay can run 16 scans instead of one, with 8 MB each.

**Tests.** `TestEveryPublicRouteTakesTurnsOrCostsLittle`, for the host, the relay and the directory, calls every registered route. A new one fails it until it takes a turn, requires credentials or is listed as cheap.
Also `TestOneClientCannotTakeEverySubscriptionAndItsReplaysTakeTurns` and `TestSharedListingOfSourcesBeganAfterEachCall`.
