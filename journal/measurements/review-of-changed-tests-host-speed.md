# A review of the tests that changed with the speed of hosts and with admission

Checked by an independent model reviewer who wrote none of them. It covers the changes since f04093a9 in a host's commit path and state, replication,
`internal/platform` and the load generator.

## Changed or deleted tests and checks

| Test or check | Change | Verdict |
|---|---|---|
| The load generator's check for missing records | It accepted a response with `Mumble-Incomplete: records` at any time in a workload with faults or notes. | **Weaker than needed, and narrowed.** The two overload workloads have their first outage at 210 s, so their bursts had lost the check. Omissions now count only from the first fault or note on (`TestNoFaultHasBegunBeforeTheFirstFaultOrNote`). No workload was run with that. |
| The same, after the first fault | A marked response may lack any record or profile until the run ends. | Looser than before, and accepted: the view promises no more for a marked response. Wrong content, and absences from unmarked responses, still fail. |
| `TestCheckResponseFindsPlantedErrors` | Each planted error is also tried in a marked response. | Stricter. |
| The load generator's pools | Idle connections are reclaimed, and bulk requests leave descriptors to the others. | No check changed. The wait for a connection still counts as latency. Purges of many hosts get fewer connections than before. |
| The model node of `readgate` | It handles the verdict `Pace`, and can have fills and an indexer. | As strict. No load or limit of an existing test changed. |
| `busyPoller`, `TestClassGetsExactlyItsShareOfASaturatedRuntime` | A new method of the interface, and an exported constant | As strict. |
| The two tests of `SyncData` | Moved to `platform/durable` | As strict. |
| `TestOnlyAProxyNamesTheClient` | A private address is no longer trusted under HTTPS, so that row is gone. | As strict for the new rule, which trusts fewer peers. |
| `TestKnownIssueDownloadEndsInAnOutageOfAMinute` | Deleted with its bug | `TestDownloadContinuesAtItsOffsetAfterALongOutage` has a longer outage, and checks the content. It uses a store in memory instead of the S3 client. |

## New tests on a loaded machine

None failed, at a load average of 150 to 280 on 32 processors, and none was changed.

| Tests | Runs |
|---|---|
| Deletes, lingering creates, held batches, early adoption, staging shards | 20 with the race detector |
| Deferred connections, the load generator's descriptors | 10 with the race detector |
| `heapgrowth` | 12, and 3 with the race detector |
| `readgate` | 41, and about 3 with the race detector |

The models of `readgate` run in virtual time, so load does not affect them, but the gate refuses at random. Two older tests have the least margin:

| Test | Limit | Worst result |
|---|---|---|
| `TestGoodputIsFlatAtTwiceTheCapacity` | p99 under 2 s | 1.93 s in 85 runs. The mean is 1.81 s, and the standard deviation 0.03 s. |
| `TestClientsThatRetryAtOnceLeaveMostOfTheGoodput` | 0.65 in each window | 0.69 in 124 runs, and 0.71 in 39 at f04093a9 |

## Checks of the real system

| Check | Result |
|---|---|
| The history checker, four runs: lost disks and archive faults, power losses, and its default faults twice | No lost or repeated write and no wrong answer. One run had a freshness p99 of 2.3 s while the machine was overloaded. |
| Single deletes and creates with request IDs and a directory archive, under kills, pauses, archive outages and the loss of all disks. Two runs each with one and three members. | Each of 60,730 acknowledged writes took effect exactly once. The slowest response took 6 s. |
| 3,000 reads/s, a third with a minimum revision, at a view that is paused for 0.3 to 2 s and gets a burst of commits | None of 72,000 was refused, as at 2ed7ce04. |
| One client's sequential deletes beside 16 clients' exports and batches, on two processors. One run. | None failed. p50 is 5 ms, against 2 ms at 2ed7ce04, because they are now bulk work. |
| Concurrent deletes beside busy connections | [They were never answered.](../bugs/deferred-deletes-starve-beside-busy-connections.md) That is fixed. |
