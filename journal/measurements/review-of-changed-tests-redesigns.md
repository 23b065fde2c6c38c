# A review of the tests that changed with the redesigns

A test may change only if a replacement asserts the same result for users as strictly. The reviewer is a model that wrote none of these changes.
It read the diff of every modified test, test helper, script and workload from 193372b6 to beacca81, and the earlier changes listed below.
No existing workload, and nothing in `internal/testing/checker`, has changed. It did not review the tests that are new.

"Premise" means that the design has changed the expected result.

## Looser, and restored

Each restored test ran 10 times, and once with the race detector. None found a bug in the product.

| Test | What it had lost | Now | Planted bug that fails it |
|---|---|---|---|
| `TestBarriersShareReads` | Its limit rose from 100 to 2,000 reads/s, as the pacing did. On a loaded machine it then passed without any pacing. | `TestBarriersOfADistantDirectoryShareAHundredReadsPerSecond` | The shortest interval at any latency |
| `TestProcessorWaitLimit` | The time of the refusal. The test itself chooses when the queue moves. | `TestDeferredReadRunsWithinASecondOrIsRefusedAtTheNextPoll` | A timeout of 0.7 s; expired reads that count as work. The rewritten test passed with both. |
| The marks of a withheld account, in `query/unknown_test.go` | The fake partition still marks everything, which an indexer now does only for lost accounts. Threads, quotes, notifications and list feeds had no test with the key set. | `TestEveryResponseThatAWithheldAccountChangesIsMarked` compares 28 reads before and after, for 10 kinds of record. | Quotes that ignore the key set. The other tests of marks passed with it. |
| `TestPartitionHasUnknownAccountsUntilTheLastWithheldOneReturns`, deleted | Premise (F2), but a query node of 68e91c97 still depends on that flag. | An assertion in `TestFeedNamesTheListsOfAnAccountWhoseHostDoesNotAnswerAfterARotation` | No flag for such a node |
| Every test that uses `querytest.Client` | The client waits for the feed before it sends. That is the premise of R1, but it also hides the node's own wait for a minimum revision. | `TestMinRevReadWaitsForALaggingFeedAndShowsTheWrite` | No wait. `TestMinRevOnEveryEndpoint` also finds it, but checks no body and no uncached account. |
| `TestResponseReflectsOneRevisionOfEachRepository` | Its partition now retains states, so no fill came from the newest one, as at an indexer of 68e91c97. | It runs in both modes. | A cell that is valid before its last change |
| `TestThreadThatGainsAReplyDuringEveryFillIsServed` | Premise (R1), but it would pass without a reported revision. | It requires one. | None was tried. |
| `TestRestoreRecoversTheCommitsThatARelayHolds` | Its new wait ignored a response that had the commits, to a request without a token. | That fails at once. | No check of a missing token |

That last wait had also hidden the cause of a flaky failure, which came back in 4 of 10 runs. After `getHeads` has failed, the relay confirms the key with
standard methods, and then holds nothing. The test now blocks those too, and passed 20 of 20 runs.

## Looser, and not restored

| Test | What it has lost |
|---|---|
| `TestBlobsMoveFromTheDatabaseToTheArchive` | It counts the objects after the collection of orphans, because a refused command leaves some. So surplus uploads pass if they are collected. It now also requires that a failed pass keeps its copies, and that none is replaced. |
| The simulation's `destroyHost` | A view gets its old disk 15 s after the host's end, no longer at once. That is accepted: a simultaneous failure leaves the same record as one that hides a delete. `TestRecordOfARunningPartitionConfirmsOnlyAHostThatWasDown` requires that such accounts stay unconfirmed. |
| `TestReadDoesNotQueueBehindNewReadsAfterAFill`, `TestKnownIssuePurgeThatFillsTheProcessorDelaysReads` | They are unchanged, but load a queue that a view's reads no longer enter. Neither says anything about those reads now. |

## The simulation's allowances

| Allowance in `losses.go` | Verdict |
|---|---|
| `isExposed`, `isAtRelay` | The stated limit: no second to archive, and no relay has the commit. Any outage of the host stops that second, a slow disk of one member too, which is wider than A3. |
| `mayPassForReboot` | Premise (A3a: a reboot waits for no relay), but it was **looser** than that. See below. |
| `activateIfDesynchronized` | Premise (A7). It fails if every commit had time to be archived. |
| `applyTakedownLimit` | Premise (A6): only an unacknowledged takedown. |
| `applyViewLossLimit` | Premise (F1): only reads of the last second before an old disk. |
| `recordRepeatedSignatures` | Premise (A3a). Only empty commits, whose blocks the checker verifies. After a loss it accepts any number of them. |

`mayPassForReboot` excuses the loss of a commit that a relay has. It had four gaps:

| Gap | Now |
|---|---|
| Any partition counted, also one between a host's own members. The one that isolates a former group never heals, so it counted for every host until the end of the run. | Only a partition between a current member and a relay counts. |
| The check accepted any refusal of the minimum revision. | It requires `NotYet`. |
| It never read the host's list of lost commits. | It requires the revision there. |
| It checked only the creation of a post, and excused every other commit. In 300 seeds it excused 444 commits, checked 185, and 11 of those were lost. | Any commit is excused only if its host lists it. In 300 other seeds it excused 119, of which 100 were of the accounts below. |

With the weight of the short rollback raised from 3 to 60, 600 seeds passed with the first three changes, and 300 with all four. They had 32 listed commits.
A host that reports no lost commits, planted as a bug, failed 2 of 120 such seeds.

**It remains looser** for accounts that have moved, were deleted or end inactive, and while any relay has an outage of any kind.

## As strict, or a changed premise

| Tests | Verdict |
|---|---|
| `TestRestoredStreamHasNoCommitOfADesynchronizedAccount`, `TestBackupBeforeAnImport...`, `TestLateRelayCompletesOrHides...` | Stricter |
| `TestRestoredFramesWaitForADelayedSubscription`, `TestForgedFrameInARestoredSpool...`, `TestTimelineWhoseAuthorReposts...`, `TestOldDiskReportsNoEarlierRevision...`, `TestExcessBehindASmallConnectionPoolIsRefused` | Former expected failures, with the same inputs and limits. The last no longer runs a view's admission; `TestGoodputIsFlatAtTwiceTheCapacity` does, in a model. |
| `TestTimelineFollowLimit`, `TestResponsesMatchModel`, `FuzzAppendBlocks`, `TestFirstTimelineLoadsNoAuthorFeed`, `TestSearchResumesAfterManyStalePostings`, `TestNewAccountOfAnUnreachableHostIsUnconfirmed`, `TestViewWithoutAnArchiveServes...`, the browser's links | Stricter |
| `TestTextIndexBuiltBetweenCommandsMatchesTheModel` | As strict: it counts the postings of every term that the model can use. |
| `waitForLostCommits` | As strict: the revision must be listed, in any range. |
| `TestArchivedCommandIsAppliedOnlyOnceArchived` | As strict: it waits only for the later command, which A3 does not archive first. |
| `TestCurrentDiskRestartsWhileTheArchiveRefusesWrites`, and `crash` of its fixture | As strict. The fixture had produced an old disk where it meant a current one. |
| `TestDecisionsOfAGroupAreSafeAndMakeProgress` | As strict for the nine former states |
| `TestViewWithoutTheDirectory...`, the proxies of `test/stalecommits` and `identitytest` | As strict: the fault now covers the WebSocket channel. The proxies turn the channel off, so stale commits are not tried through one there. |
| `TestHostsAgree` | One more error is accepted from the reference. Mumble's must be the same as before. |
| `TestQueuedReadOfADisconnectedClient...`, `TestUnsentResponseLimit`, `TestDirectoryMatchesMap`, `TestParseRateLimit`, fastconn's tests, renamed calls and mocks | The same assertions |
| The scheduler's shedding tests | Their durations follow a constant, now 1.6 s instead of 2 s. They no longer cover a view's reads. |
| `TestFillHoldsForThePinAndForLaterReads`; two deleted tests of the per-read log | Premise (R1). `TestWorkOfAReadDoesNotDependOnLaterWrites` counts assemblies where the former counted allocations. |
| `TestReadThatExceedsTheCacheIsRefused` | Premise (R2): follows without posts no longer take cells. The same assertions. |
| `TestUnconfirmedAccountLiftsNoBlockOrGate...`, `TestThreadIsIncompleteWhile...` | Premise (F1): 200 and a mark instead of 503. Both still require that the gated posts are absent. |
| `test/relaycost` | Its rate now omits the reconnection, so it is not comparable with earlier figures. |
| The load generator's convergence check | Unchanged, except for a destroyed host, whose last head it records first |
| Earlier: the browser's "two buttons" | Stricter |
| Earlier: `TestFormerHostErasesAMovedAccount`, `TestPlaceholderRepositoryIsNotTakenForTheCopy` | As strict: "deactivated" shows as well as "active" did that the copy is not erased. |
| Earlier: the two tests of an empty disk | As strict: they wait for the host's own exit. |
| Earlier: the ten tests that `scripts/test-race` skips | As strict: `scripts/test` runs them, and 68e91c97 ran none with the detector. |

## Rows that left the README

Each row has a test of its fix or of its stated limit. The reviewer read most of those tests, and reverted no fix.

| Row | Verdict |
|---|---|
| A paused former group; request IDs of an export; commits after a takedown; a labeler's takedowns; a reversed `declare-host-gone`; a rebuild at another URL; a restored source; links; an inactive account's revision; both rows of a restored spool; the timeline; the erasure | Fixed. The fault run that showed the commits after a takedown was not repeated. |
| A restore without an archive | Fixed, except for a lost import, which nothing outside the host records |
| Old disks at the archive's end | The reason holds, since A3a lets a reboot wait for no relay. It is a loss of a commit that a relay has, which the design's three limits do not list. |
| A fork below an unsigned revision; a backlog beyond spool and retention; a small pool | The reasons hold. |
| Three cases of a move | Two hold. For a former host's later write, [a view that stored every revision could tell in part](../decisions/a-move-names-its-revision.md), so that one is a matter of cost. |
| A backlog of retried writes | The reason holds for clients that repeat every write. It was moved without a change of that behavior. |

## Promises

No row of `docs/promises.md` has become weaker since 193372b6. Four behaviors go beyond the design's text, and the manual states each:

- A sign-up publishes its identity before its account is archived, against A2. Nothing acknowledged is lost.
- A withheld account stays in other accounts' counts for about 2 s without a mark.
- A blocked list whose owner was never fetched blocks nobody, with a mark. F1 forbids the former 503.
- A view can keep a commit that a host on an old disk and its relays have lost, until the account's next write. P5 promises that views follow a Mumble host that
  has lost commits, and lists no such exception. The limit's test shows only that an earlier audit cursor is not reset.

## Changes for the race detector

A second model, which wrote none of them, read the changes from beacca81 to 44a7b943.

| Test | Verdict |
|---|---|
| `TestRestoreDuringWritesKeepsWhatTheRelayPublishes` | Premise (F3): a restore now takes the view's commits, so it requires that they survive instead of that each account loses one. It no longer makes a view roll back. |
| `TestSplitAndMoveFetchNothingFromHosts` | **Looser:** its writer slows down after 5 s. With the detector it outran the import for 21 minutes. A successor that is slower than its source still never takes over. |
| `TestMemberThatIsCutOffIsReplacedOnce` | As strict for a complete group. It no longer isolates the leader during a voter's first snapshot. |
| Three tests of large reads | The same assertions. They no longer run beside the package's other tests. |
| Indexer tests that submit a batch; the test partition's lists | The same assertions |
