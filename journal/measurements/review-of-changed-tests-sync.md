# A review of the changed tests of synchronization, relays and upgrades

The changes since 2ed7ce04 were checked by an independent model reviewer who wrote none of them. It read the diffs in `internal/{sync,relay}`, `internal/platform/{daemon,readgate}`,
`test/upgrade`, `internal/view/indexer/topology_test.go` and `internal/host/accounts_email_test.go`. No test there was deleted. "Runs" are consecutive passes on an overloaded machine, without a failure and without the race detector.

| Test | Change | As strict? | Runs |
|---|---|---|---|
| `TestGroupTokenFollowsTheSecretAndKeepsTheNodesOwn`, now `TestOnlyTheTokenOfTheCurrentGroupSecretIsValid` | The node's first token must be refused. | Yes. It asserted the bug, and still checks each token. | |
| The tests of `startMailboxGroup` | The default election timeout instead of 2 s; terms are logged after a failure. | Stricter | 10 |
| `TestClientsThatRetryAtOnceLeaveMostOfTheGoodput` | One run of 64 s instead of the median of 11 short ones | Yes. The same 0.75 applies to a mean, and each window needs 0.65 where five runs could have none. | 15 |
| `TestBanOfADomainCoversPresentAndFutureHosts` | Two more spellings | Stricter | |
| `TestBurstIsDownloadedAboutOnceAndOnlyForOwnSlots` | The slots are checked as before. The downloads are counted in a replay in virtual time, at 2,000 sign-ups a second. | The same limits and size. Narrower in one respect, with need: the replay uses `plc.ServeExport` without the directory's own page selection or its export channel. | 3 |
| `identitytest.CreatePopulation` | Fewer than 64 concurrent submissions while they take over 2 s | Yes. It is set-up, and is unchanged on a machine that keeps up. | |
| `TestStoredAccountsOvertakeTheBackfillOfARateLimitedHost` | The host answers every listing again. | Stricter | 20 |
| `TestSplitAndMoveFetchNothingFromHosts` and the other users of `handOver` | After 5 s, 40 commits a second instead of a share of the time that falls without a bound | Stricter for a slow handover, which the writer no longer lets win. From 5 s on, a fast machine writes less than before. | 4 |
| `TestDataOfEarlierReleasesOpensWhole` | A fixture with an archive is also opened from that. Its credentials are checked without a reset. | Stricter. Earlier fixtures run as before. | |
| `upgradeOrders`, `mockRelay`, `virtualDirectory`, `overloadSimulation` | A comment, and options that are off by default | Yes | |

The new tests of deadlines, imports and partial views run in virtual time (10 runs), and those of mirrors and empty relays wait for conditions (15 runs).
`TestMirrorAsksALaggingMemberToCatchUp` also passes if the mirror refuses the subscription, so it shows only that no wrong position is reported.

## The promise about repairs

`docs/promises.md` said that no relay can delay a repair for over 2 minutes. It now adds that this time passes 15 times as slowly while the view is overloaded.
Read alone, that sentence is weaker: a relay with a host that sends more valid commits than the view can apply gains up to 30 minutes.
But `docs/sync.md` of 2ed7ce04 did not count the time of an overload at all, and the code had no bound then. So the manual as a whole, and the behavior, are stricter.
