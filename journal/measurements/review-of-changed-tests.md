# A review of changed tests

A test that is changed after it fails can hide a bug. This independent, model-run review asked of each change whether the former
test was wrong, and whether its replacement is as strict. Verdicts come from reading the changes. Every test that it restored or added was run.

## Changes from e71e2c6 to 7d8e43b

| Test | Was the former wrong? | Outcome |
|---|---|---|
| `TestOldDiskRefusesToForkWhenCommitsAreLost` | Yes: an unsigned claim fenced an account. | **Weaker**: it lost the relay without a signed head. Added `TestCommitAfterAGapInAStandardRelaysStreamPreventsAFork`, and [a known issue](../bugs/restore-forks-below-unsigned-revision.md). |
| `TestRebootedHostNeedsOnlyOneWorkingRelay`, removed | Yes: it lost commits. | Its replacement has only an unreachable relay. `TestRebootedHostWaitsForARelayThatReportsOnlyItsStatus` has the former input. |
| `TestMigrationFromReferenceHostAndBack` | Yes, for a move from the reference PDS | **Weaker**: it accepted `ErrLateWrites` from Mumble hosts too. Restored for those. |
| `TestWritesAfterReactivationOnAStandardHostFollowTheAccount`, `TestDelayedImportDoesNotReplaceTheLastCopy` | Yes: writes were adopted without consent, and a stale import was accepted. | Stricter |
| Three tests of readiness, and the overload scenario of an old disk | Yes: a relay confirmed accounts. | Stricter |
| `TestWebAccountThatACompleteListingOmitsIsHidden` | Yes | 92ddc5f is undone, in the promises too. |
| `TestRecordWithARepeatedCreationIsNeverDeleted`, and the load generator | Yes | 90274a8 is undone. The generator now sends a request ID, so workloads do not cover clients without one. |
| `TestFrameSizeLimit` | Yes: one frame blocked a stream. | As strict: the frame must still not arrive. |
| `TestWidthLimit`, `TestBuildCommitRejectionsChangeNothing` | The limit refused valid repositories. | As strict at the new limit |
| `TestActivationOfAnInactiveAccountDoesNotGiveUpLostCommitsSilently`, `TestIrreversibleOperationsNeedThePasswordOrARotationKey`, `TestPutPreferencesReplacesDraftsOnlyInAnImport` | A fix made their set-up impossible. | The same assertions |
| The query model, `TestHigherRevisionOfFormerHostDoesNotSatisfyMinRev` | Yes: lists ignored blocks, and a withheld account looked absent. | As strict |
| Three browser tests of drafts | Yes: a draft replaced or deleted a published post. | As strict |
| The browser's search for leaked tokens | Yes: a random code can contain `eyJ`. | It still matches a JWT. |
| `TestLabelsFollowTheStreamThroughFaults` | It assumed a reconnection that it now causes. | The same assertions |
| `mumble check`, `mumble audit`, upgrade tests | | Stricter |
| Longer passwords, mocks and changed signatures | | No assertion changed. |

## Changes from 9f68c22 to 1e420be

A second independent, model-run review read these, and ran several former tests on the new code.

| Test | Was the former wrong? | Outcome |
|---|---|---|
| `TestKnownIssueCatchUpTakesTheProcessorsOfReads`, removed in 5ecc90c | **No.** 1.2% of its reads were late before that fix, and 1.5% after it. | **Weaker**: `TestBacklogLeavesTheProcessorToReads` fails without the fix, but its records cost 80 µs, not 1 ms. The expected failure is **restored**. |
| `TestFloodingHostStaysWithinItsBudget` | The spool changed its premise. | **Weaker**: it ran only with a full disk. It now also runs with a spool. |
| `TestDelayedNotificationArrivesAsUnread` | Its input changed: the fix needs `updateSeen` or a `seenSet`. | Stricter behind a Mumble host. **Narrower**: the former input, only `seenAt`, [still arrives as read](../bugs/notification-read-state.md), and has no test. |
| `TestOldDiskIsComparedWithRelayThatRespondsLater` | Yes, by reading: the host may sign the recovered head again. The former passed 21 of 21 runs. | It allows one more commit, and now also checks the export. |
| `TestLeaderWhoseClockIsAheadClosesNoRecoveryWindow` | Yes: it depended on who won an election. | As strict. It failed 3 of 3 runs without the fix. |
| `TestWebMoveAdoptsNoCommitOfTheFormerHostUnasked`, `TestAbortFailsAfterARecoveryHasChangedTheDirectory` | A fix made their set-up impossible. | The same assertions |
| `TestAccountBeyondItsShareOfTheBacklogIsRepaired` | The spool changed its premise. | The same assertions, with a full disk |
| Expected failures of the checker's omissions, a cold cache, a relay's backlog and an account's share of it | Fixed | As strict or stricter. The former inputs no longer show the bugs. |
| The expected failure of reads behind a pool | Fixed above 128 connections | Stricter. A smaller pool remains an expected failure. |
| The expected failure of connections outside the memory budget | Yes: it required a rejected design. | Replaced by tests of the limit of connections, which measure no memory |
| `TestNoProcessorIsLostToCancellationsOrYields` | The budget that it also checked is gone. | Otherwise unchanged |
| `TestRollingUpgradeUnderLoad`, unchanged | It has only the manual's order for format 2. | With the query nodes first, as the manual says for format 3, one run from e71e2c6 passed. |
| `TestListOfAnUnknownOwnerStillMutes` | The behavior changed from 503 to `Mumble-Incomplete`. | As strict for the new behavior |
| The browser's test of an altered post | Yes: a suggestion could correct the forged handle. | The same assertions |
| 491ff6c, 593ee26, Jetstream's deletions, mocks and changed signatures | | As strict or stricter |

## Earlier changes to checkers

| Commit | Was the former wrong? | Outcome |
|---|---|---|
| af05779 | Yes: a large reactivation stays hidden until its last part. | Kept. It excuses no content, and an account that stays hidden fails the final comparison. |
| 991ac56 | Yes, by reading: it forbade a signed post whose path a forgery reused. The failing history is lost. | Kept. A planted forgery at that path is detected. |
| 45d92e7 | Only with clocks far apart | **Restored**, unless the imported revision is at least 5 minutes ahead. |
| 51133e3 | Yes: it required an unacknowledged post. | Kept. A rejected post fails the run. |
| 4242e54 | At that time. A host now answers a repeated create with `unchanged`. | **Restored** for writes without a delete |
| 8cf6f7a, f8b1ab4, a4054b2 | Yes: they required feed items that a view does not interpret, and hashed rewritten records. | Kept. Every path and CID is still compared. |
| ea547d9 | Yes: a takedown is no damage. | Kept. The audit trusts the view's claim, and prints each one. |

## Earlier changes to limits

| Commit | Was the former wrong? | Outcome |
|---|---|---|
| 444670e, e88794c | Yes: giving up on an advancing relay after 10 s fetched undamaged repositories. | Kept. e88794c bounds the wait that 444670e introduced. A relay that only replays one commit still gets 10 s. |
| 9534d2d | Yes: the workload schedules 1,000 + 1,000 + 160 + 180 = 2,340 deletions. | Kept: it allows no failure. |
| 37c89fe | For tests that do not measure an election | Kept. The tests of handovers have the default timeout. |
| a1743b5 | Yes: the burst starved members in the same process. | Kept. All 2,000 requests are still concurrent. |
| edffc9a | **Not shown**: the cause of dials above 5 s was never found. | Not restored, because it failed by chance on a loaded machine. The time counts as latency. |
| acdb518 | **No**: erasure must need no restart. | **Restored.** It passes, in 30 s. |
| c9c43ef | **No.** It only shortened `view-restart`, and shrank it by a quarter. | Not restored. It is a benchmark outside CI, and its threshold is unchanged. |
| 4838f45, 4577a32 | **No**: a cold start at the peak is a real case. | Not restored. These benchmarks, outside CI, now show only the steady state. |
| 82bdb14 | The limit itself changed. | Kept |
| 5590411 | Yes: a canceled write may commit later. | Stricter |
| d771a47 | Yes: the fault could end before it had an effect. | Stricter |
| 294f26c | Yes: the mock refused a retry. | Kept |
| 093d3cd | The tests followed a replaced scheduler. | `BenchmarkPurge/single` has 4,096 requests in flight again. |
| a4a9a3f | Yes: the threshold ignored late reactivations. | Stricter |
| eb3565d, 085c075 | The pacer and the spool were removed. | Kept. Deferred commits are still tested across a restart. |
| b5ba1d8 | The limit itself changed. | As strict |
| df0c073 | **No**: the test of a stall's backlog went with the gate, though the behavior remained. | **Restored** on the scheduler, with today's limit of 1 s in place of 250 ms: `TestBacklogOfAStallIsServedButOverloadIsRefused`. |
| 5db88c0 | Yes: it demoted relays that only lagged. | Covered by `TestOnlyARelayThatNeverDeliversSkippedCommitsIsDemoted` and `TestCommitQueuedInARelayIsNotFetched` |

## Blind spots

**Restores held back writes until a relay had them.** `TestRestoreDuringWritesKeepsWhatTheRelayPublishes` destroys a single host's disk during writes,
while its relay runs, is paused or is down. Only unpublished writes at the end of a repository may be lost, and the view must then equal the host.
It passed 10 of 10 runs on two shared cores, and fails if the host ignores its relay. With the relay down, the host loses writes that the view has already fetched.

**Gaps in a relay's stream were only counted.** A gap without a `#sync` is now a violation, unless the relay has lost its disk and its sequence
numbers jump there. `TestRelayStreamHasNoUnannouncedGapAfterCrashes` also plants gaps. Two runs of `verify` with six mirrored relays,
64 faults of those and 8,316 commits had no violation, and 12 gaps after a lost disk.

**Four limit tests never ran.**

```sh
TEST_LARGE_EXPORT=1 go test -run 'TestBlobRateLimit|TestImportSizeLimit|TestDefaultAccountQuota|TestExportSizeLimit' ./test/limits ./internal/sync/reposync
```

At 7d8e43b the first three passed, in 36 s, 136 s and 17 s. `TestExportSizeLimit` panicked, because its hand-built engine lacked a new field. With that field it passed in 18 s.

## The changes from 5cdfee9 to bc2ff6a

An independent, model-run review read these and ran most of them once, without mutations.

| Test | Verdict |
|---|---|
| The checker's [rule on revision headers](../bugs/intermittent-tests.md#a-read-before-an-accounts-first-commit) | Looser, and accepted: no revision exists before a view's first verified commit, which `docs/api.md` now says. The failed run supports that cause without proving it. Revisions in pages, probes and bodies do not end the exemption. It has since been [restored](../bugs/likes-without-a-revision.md). |
| `TestDeactivationInANewEpochIsNotTakenForAPendingActivation` | One expectation is reversed, and accepted: it trusted an event that a relay can forge. |
| The test of Jetstream after a rebuild, and six tests of hosts that were expected to fail | As strict or stricter |
| `TestKnownIssueRebootedHostWaitsForTheDirectoryBehindALargeRepair` | As strict; its set-up had a race. |
| `TestRollingUpgradeUnderLoad`, `TestContinuousChangesDoNotPreventASlowPasswordChange` | Stricter: they only gain cases. |

## The changes from 65ec557 to d298b1e

An independent, model-run review read these, and ran three former tests on the new code. It made no mutations. No workload changed, and no promise was weakened.
The limit on a write's wait gained an earlier refusal.

| Test | Verdict |
|---|---|
| `TestKnownIssueCountIncludesARedactedLike` | Its replacement had **another input**. The fix was later [undone](../bugs/counts-differ-from-lists.md), and this test is **restored** unchanged. |
| `TestEmptyRelayLearnsTheMembersOfAHostFromAnotherRelay` | It waits 30 s, where the expected failure gave up after 3 s. Kept, since no time is promised. It passed 3 of 3 runs with 3 s. |
| `TestInboundListsAreIncompleteWhileAnAccountWithoutEntriesIsUnknown` | It checks more lists, but first waits for the feed. The former passed 3 of 3 runs. |
| `TestDamageJustBeforeAPowerLossIsReported` | The fsync is delayed, not blocked, because the write now waits for it. It requires a specific error. |
| `TestSoleVoterThatLearnsOfLaterMembersNeverStartsAgain`, and the expected failure of a grown group | They gained a reboot. `TestDiskFromAGroupOfOneWaitsForTheMembersThatItsMachineKnows` has the former input. |
| The expected failures of a lost majority, of refused replies and of a cached `did:web` document | Their fixes were undone. Each has its original input again, and a row in the README. |
| Jetstream's tests of rebuilds, restores and old disks | Stricter: they also resume at a time plus 1. The expected times follow the new stride. |
| The tests of the supplied proxy | The same assertions. A view uses the new upstream, as the manual says. |
| The expected failures of `putPreferences` and of a write after a move | Only renamed: their inputs **still fail**. The fixes cover other inputs. |
| Former expected failures of eight restores and reboots, a directory without its key, a pool of writes, a purge, a catch-up, Jetstream and a timeline | The same inputs, and as strict or stricter |
| The independent checker, and `TestCheckerRequiresARevisionOnceANodeHasReportedOne`, removed | Stricter: the checker is that of 5cdfee9 again, and the test covered only its exemption. |
| Mocks, fixtures and the set-up of `test/hostcost` | No assertion changed. |

Three bugs that the journal calls open had no test. They are now `TestKnownIssueRestoreWaitsForASealWhoseTimeAnEarlierRelayLacks`,
`TestKnownIssueRestoreForgetsTheRequestIDOfAWriteThatChangedNothing` and `TestKnownIssuePurgeThatFillsTheProcessorDelaysReads`.

Another independent, model-run review read the changes from d298b1e to b66a00b.

| Test | Outcome |
|---|---|
| `TestInspectionCommandsFindProblems` | As strict. With the directory stopped, a real relay applied none of 100 commits, so the failure was no missing barrier. |
| The tests of Jetstream bursts, a mirror's lag and a reset without an address | Stricter. The expected failure needs a burst five times as large. |
| The test of a host on an empty disk | Weaker, because its fix was reverted. It is an expected failure. |

## The changes from 344db16 to 3554ae2

An independent, model-run review read these, and ran the former versions of the tests with changed inputs on the new code. It made no mutations. No workload changed.
The README's known issues name every expected failure, and no other test. The changelog's upgrade section lacked several changes of protocol and availability, and now has them.

| Test | Verdict |
|---|---|
| The overload simulation | **Narrower**: it set `RetainsSpool` everywhere, so it no longer had a replicated indexer's configuration. Its former tests of backlogs and overload pass with that. `TestBacklogOutlastsTheRetentionOfTheRelays` now has both. |
| `TestCurrentDocumentEndsTheFenceOfACachedOne` | **Weaker** than its expected failure: it adds a second `refreshIdentity`. The former input **still fails** until the periodic check, which took 60 s, as the manual says. Added `TestPeriodicCheckEndsTheFenceOfACachedDocument`. |
| `TestLateSealEndsTheFenceOfALostRotation` | **Weaker** in timing: it waits for the repeated rotation. The former's immediate write **still fails**, and succeeded after 1 s in 4 of 4 runs. Kept, since no time is promised. |
| `TestInboundListsAreIncompleteWhileAnAccountWithoutEntriesIsUnknown` | The former fails, because an author feed now has [`Mumble-Incomplete: totals`](../bugs/counts-omit-unknown-accounts.md). As strict for the new behavior. |
| The expected failures of an abort without a reported arrival, a seal's time at an earlier relay, a forgotten request ID, a spooled backlog, a Jetstream replay after two rebuilds and a contended draft | Each has a narrower input. The former inputs pass, and have plain tests. |
| Former expected failures of eight merges and restores with a late relay, earlier preferences, a failed read of an audit log, a distant relay, a corrupt spooled frame and a Jetstream burst | The same inputs, and as strict or stricter |
| `TestRecoverySavesThePreferencesThatItDoesNotUpload` | It now simulates a host without `preferencesTime`. The former passes, and `TestRecoveryReplacesEarlierPreferencesAfterALaterImport` has its input. |
| `TestJetstreamResumesAfterABurstOf200000Events`, `TestJetstreamEventsKeepTheirTimesAfterMovesAndSplits`, `TestTokenize`, `mumble audit` and `mumble trace` | Stricter |
| `gatedPartition`, other mocks, fixtures and changed signatures | No assertion changed. The former `gatedPartition` lacks `FindTakedowns`, which both real partitions have. |
