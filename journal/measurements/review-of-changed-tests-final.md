# A review of the tests that changed with media and the fill queues

The reviewer is a model that wrote none of these changes. It read the diff of each existing test, test script, simulation check and workload from
ecf416df up to this entry, and the new tests apart from those of `rollback`. For the two commits that only rename, it compared the changed words by a script.

## What is looser

| Test | Change | Verdict |
|---|---|---|
| The simulation's check of host reads (7d6ed709) | After a loss of disks that may pass for a reboot, a read of a commit from the last second may lack it until the host publishes that revision or a later one. | **Looser, and accepted.** The checks already allowed losing the same commit, and `checkLateCommits` still requires its replay or listing. The stated limit named only the loss, and now also names the stale read. It applied 7 times among 4,125 host reads in seeds 1 to 200. It also covers a commit that in fact survived, until the account's next one. |
| `eventlog/tailcopy_test.go`, `TestSoleVoterRepairsDamageJustBeforeAPowerLoss`, `TestDamageToBothCopiesOfTheLastCommitIsReportedAfterAKill` | Deleted with the two copies. | Accepted. Damage to the last commit is now reported, not repaired, as in 68e91c97. `TestDamageToTheLastCommitIsReported` and `TestDamageJustBeforeAPowerLossIsReported` assert that, and the new `TestLossOfTheLastSyncedWriteToTheLogIsReported` adds a fault. Nothing replaces the sweep over damaged ranges. |
| `TestStoredAccountsOvertakeTheBackfillOfARateLimitedHost` (ae64101f) | The host answers one listing during the backfill, where it answered every one. | **An easier workload, and accepted.** The assertions are the same, and with `BackgroundReservedPercent = 0` it fails for both roles. It no longer covers listings that overlap downloads. Their checks can use up the reserve, and then delay a repair until the next window. |
| `TestSlowPartitionLeavesTurnsToOtherReads` (new since ecf416df) | It got 2 s of few reads before its load. | Looser for the first second of a stall, by design. `TestBriefStallOfAPartitionRefusesNoRead` covers that second. |
| `TestOneLocalWitnessPassesBarriersAndEveryOneMustSeeAChange` | The first change after the restarts is repeated until it is accepted. | Accepted: an added step, and every earlier assertion remains. |
| The tests of `client` and `cli/command` that start a view | They wait until it has listed its hosts. | Accepted. They no longer meet the 503 that a read with a minimum revision gets before that. |
| `social.test.js` | The post's image needs any width, and the original at the host 2,000. | Accepted: `media.test.js` asserts the widths of the view's copies. |

## As strict as before

| Test | Change |
|---|---|
| The simulation's `waitUntilReady` (80ce5903) | It reads the current machine at each index, and every one must still become ready in the same time. |
| The simulation's receipts at relays (baa162fa) | They match the account as well as the revision, also across two reads. In seeds 1 to 20, the old and the new pattern each find 1,187 revisions. |
| The simulation's runner | A fixed environment and binary path. Seeds have other schedules, and the same range. |
| `TestDataOfEarlierReleasesOpensWhole` | Each recorded image URL is converted to the exact URL of the same blob and record. The changelog has the upgrade step. |
| `TestEveryKindOfMediaHasAView`, `TestEmbedsSurviveTheirAuthorsMoveAndFollowDeletions`, `FuzzRenderRecord`, `settings.test.js` | The view's URLs, compared exactly |
| The reference's rule for media URLs | Stricter: it no longer excuses a missing thumbnail. |
| `TestRaftLogIsKeptForTheArchiveUpToALimit` | It also waits for the trim. |
| `TestErasureKeepsEntriesThatReplacedItsLastOnes` | It selects the leader later. The faults and assertions are the same. |
| `TestLateCommitIsReplayedOrListedAndSuperseded`, `TestCommitThatAnUndetectedOldDiskSkipsIsListedAndNotYet` | They wait for their premise, that the relay has the commit. |
| `TestFillOvertakesAPausedMember` | A fixed first member, and one more assertion |
| The burst tests of `changestream` | Only the wait between batches has changed. |
| `TestStateOfFormat3WaitsForEveryMember`, `TestBlobsStayInTheDatabaseUntilEveryMemberIsUpgraded` | 00e65d44 removed guards and four assertions, and d2de37a3 restored them. |
| `TestPointInTimeInsideARecoveryRevokesAgain` (new since ecf416df) | Deleted with its mechanism. `TestRestoreToAPointInTimeRevivesNoRevokedToken` asserts the result for users. |
| `TestClassify`, `TestEventHasAuthorLabelsRepliesAndAttendees`, `TestNodeThatCannotReachAReadyHostIsStale` | More cases or assertions |
| `scripts/go-test`, `test/isolate`, `test/peers`, `test/docs`, `test/imports`, and the tests with renamed identifiers | No limit, retry or skip was added to an existing test. |

No workload of ecf416df has changed.

## Runs

- With the relaxed check, three planted bugs are still found: `host-read-without-barrier` (seed 24), `release-before-archived` (18) and `restore-ignores-relays` (1). None is confined to the relaxed window. Seeds 1 to 200 pass.
- The new tests of `host`, `replication`, `logarchive`, `view`, `daemon` and `reposync` that use real time ran 8 to 36 times each, apart from the expected failures, with the race detector. The process was stopped for 1 to 1.5 s every 0.2 to 4 s.
  No assertion failed. One of the 36 runs of the host's tests exited with an error and no output, at a machine load above 500. Its cause is unknown.
- The new browser tests were only read. The one of HLS is skipped without ffmpeg.

## Product changes

These were read: the provisional head, the split of `replication.Group`, the fill queues, the cells that expire (74ee311b), the batched tokens, the relay's frame cache and pacing, media, the renames, and `forgetReplacedGroup`. No loss or wrong answer was found.
Every renamed field that is stored by name keeps its name through a tag.

| Finding | State |
|---|---|
| `TestPlantedBugStillApplies` failed in every run since aa0a0bc3, which changed a patched line. | Fixed |
| Since e139d94f, the founder of an empty group is the member with the lowest ID, and in 68e91c97 the one with the lowest URL. Members of both releases that form a **new** group together can therefore disagree on its founder. | Found by reading. The changelog says to form a group with one release. An existing group, or one that starts from a member's data, is not affected. |
| The same change lets two survivors of different releases campaign at once, which can delay a failover during an upgrade. | Open, and found by reading |
| The read barrier of c192faeb, and the count of downloads in b4a3ebb8, have no test. | Open |
