# `mumble status` called a view ready that was over 25 s behind

**Found by** a model-run test that compared the command with a view's reads under faults, after a report without a trigger. An independent, model-run test of operations found the last case.

| Trigger | Lag | Cause | Fix |
|---|---|---|---|
| A host is unreachable, and the view has separate indexers. | 40 s | Only indexers exported `sync_host_staleness_seconds`, and `--view` names a query node. | Query nodes repeat their partitions' values. |
| The relay is cut off, and a host's proxy passes listings but fails fetches. | 40 s | A successful listing counted as contact. | The metric includes the age of the repairs that a failing host has not answered. |
| A host fails requests, and the relay's link is slow. | 29 s, at times | The arrival of an old commit counted as contact. | Its age is added. |
| A view repairs many accounts over a slow link. | 33 s | A pending repair did not count. | The metric includes its age from 2 s on, unless the account is moving. |

A paused relay, directory or indexer, and a slow link alone, were reported correctly.

**What remains.** A repair's age counts from its start, so the second case is understated by about 10 s, and one poll said "ready" at a lag of 9 s. A failure of
a single account is not counted, because it can last for good; `mumble trace` shows it. No fix was built. `TestKnownIssueStalenessUnderstatesFailingFetches` shows both.

**Cost.** A leader's description names up to 100 failing hosts.

**Tests.** `TestQueryNodeExportsTheHostStalenessOfItsPartitions`, `TestHostThatIsListedButFailsRepairsIsStale`, `TestStalenessOfAFailingHostIncludesTheLagOfItsStream`,
`TestStalenessIncludesRepairsThatWaitForAWorkingHost`.
