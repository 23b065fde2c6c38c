# A review of the tests that changed with the tuning of the main paths

The reviewer is a model that wrote none of these changes. It read the diff of each existing test, test script, simulation model and workload from
the two commits that end at c3272c20 up to this entry. It read about a third of the new tests in full, and searched the rest for sleeps, short timeouts and leaders.
It ran only single tests, and the simulation.

## Weaker tests that were restored

| Test | What had changed | Now |
|---|---|---|
| `workloads/leader-faults.yaml` | It got a replicated relay, three faults and 30 s, so it was no longer comparable with 68e91c97. | As before. `relay-leader-faults.yaml` has the new faults and thresholds. It was parsed, and not run. |
| `TestSnapshotsHaveWholeTransactions` | Its replacement, `TestReadersSeeWholeCommitsDuringDrains`, had 20 commits for 200. | 200 |
| `TestBranchesMatchOneTransaction` | Branches no longer share counters, because the store would lose one of two such writes. Nothing checked that the indexer obeys that rule. | The harness of `repostore` fails if two branches of a command write one key. No test does. |
| `readReports` of the simulation | A takedown now closes reports, so it accepted a closed one for any reason. | A closed report is a violation unless its subject may have been taken down. No bug was planted to test that. |

## What is still looser

| Test | Change | Verdict |
|---|---|---|
| Every wait in the race build | `daemontest.Timeout` is four minutes instead of one. | Accepted: the same tests also run without the detector, at one minute. No timeout of the product grew. |
| Every test outside `test/` | It has a process of its own. | A race between two tests over a global variable is no longer detected, and tests load each other less. |
| `TestSuitableInputIsNearlyAsSmallAsWithTheLibrary` | Text in other scripts went to the library. It may now be 150% (Cyrillic) or 160% (kana) of that size. Latin keeps 130%. | A change of the product, in exchange for processor time |
| The fixture of the restore tests | It waits until the relay has the sign-up. | A rotation that overtakes a sign-up is no longer met by chance, and has no test of its own there. |
| The tests of `startMailboxGroup` | Their election timeout is 2 s instead of 400 ms. | Accepted, and proposed by this review: they inject no fault and repeat no request. |
| The simulation's seeds | The number of a relay's members is one more draw, so each seed is another scenario. | The same number of seeds, with more checks (F4) |

## Equivalent or stricter

| Test | Change |
|---|---|
| `TestHangingDocumentsOfOneHostDelayNoOther` | 325cb90b published a commit in its setup, which hid a bug of the product. That is fixed, and the setup is the first one again. c3272c20 changed no test. |
| `TestFramesOfATornBatchAreNotPublishedTwice` | A torn batch is now discarded, so the order is another. Each frame must still appear exactly once. |
| `TestPowerLossBetweenBranchesKeepsTheWholeTransaction` | It writes the redo records of 68e91c97 itself. `TestPowerLossKeepsWholeTransactionsWithTheirPosition` covers the new store. |
| `TestKnownIssueEmptyRelayKnowsOnlyTheHostMemberThatIsDown` | It now needs an account without the host's key. Its former scenario is a test that passes. |
| `TestKnownIssuePurgeThatFillsTheProcessorDelaysReads` | Its reads wait as a view's now do. The load and the limit are the same. |
| `TestMatchesAndFullSlotsHaveAtLeastAByte` | The bound for full slots follows from `minCodeLength`, which a new test checks for random counts. |
| `TestWorkOfAReadDoesNotDependOnLaterWrites`, `TestWithdrawnHandleIsInvalidAfterOneLookupUnlessTheAccountIsMoving` | Virtual time and a stopped clock, with the same assertions |
| `TestRelayRefusesAnotherRelaysCursor`, `TestNewAccountThatNoListingHasReportedIsNotFetchedAfterARestart` | They wait for a precondition, with the same assertions. |
| `TestQueryNodeExportsTheHostStalenessOfItsPartitions` | It finds its metric by name. |
| `TestRandomRepetitionsDecodeToTheInput`, `TestTutorial`, `FuzzRecordRoundTrip`, the tests of formats, restores, parameters, routes and imports | More cases |
| The checker and the load generator | They compare a partial view with the topology's collections, and a full one as before. The lying relay also forwards provisional commits. The loader waits up to 40 s for a slow view, which precedes every measurement. |
| `many-machines/network.yaml` | `concurrency` is 400 instead of 160. Rates, population, seed and thresholds are the same. |
| The other changed tests of `relay`, `replication`, `indexer`, `repostore`, `postings`, `fillcache`, `query`, `stream`, `identity`, `daemon`, `monitor` and `test/` | Types, paths and arguments only |
| `BenchmarkScale` | It now regulates its heap as a query node does, and reuses requests, so its earlier figures are not comparable. |

`scripts/go-test` got eleven planted packages. It failed the ten with an error, a panic, a panic in a goroutine or in `init`, a timeout, a build error, `os.Exit(0)`, a failing
parallel subtest, example or fuzz seed, and passed the one whose failing test was skipped. It gets the same packages and patterns as `go test` did, and repeats nothing.

## Faults of the product

Each fix has a test that fails without it.

| Fault | Fix |
|---|---|
| `mumble audit` believed a view's own list of collections. With `"collections": []` and no records, any view "matched", and its feeds were not read. | Only `--partial` accepts such a list. |
| A query node without `--collection` answered `getAuthorFeed` from a partial indexer with an empty feed. By reading, a split into a successor with other flags retired its source, and then could not serve. | An indexer refuses the fills and feeds of a caller with other collections. |
| A built binary of 94 MB was committed. | Removed and ignored |

The role `viewer` saw the invite code of each account, which may have uses left. It now sees a fingerprint, which suffices to select a spam wave.

Reading found no loss or wrong answer in the write-back tables, purges without proofs, packed proofs, the replicated relay and its migration, early copies, the end of a host's
poll, or the roles and rows of administration beside members of 68e91c97. A sole voter's detection of damage is weaker in one case, which
[its entry](../decisions/one-fsync-with-two-copies.md) states: a disk that drops synced writes of the log and keeps the mark's.

That reading was wrong about early copies. It took a mirror's event to be exact if its commit and length matched, but a repeated or altered frame broke that.
Someone else found and fixed it: see `TestEarlyCopiesYieldTheExactLogWhenACommitIsRepeatedOrAltered`.
