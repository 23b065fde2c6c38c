# A review of the changed tests of views and streams

The reviewer is a model, and wrote none of the changes. It compared each test that was changed, deleted or replaced since 68e91c97 with its former
version, in `internal/{view,sync,testing,platform}`, `client`, `app`, `apps` and `test/{browser,independent,interop,jetstream,oauth,services,stalecommits,identities,relaycost,standarddirectory}`.
A test may assert less for users only where the design withdraws the result, and a fault test keeps its limits, timing, workload and seed.

Verdicts come from reading the differences. A script omitted hunks that differ only in package qualifiers or case, and long pure additions. Only the three
restored tests were run. New tests were read only where they replace one, and `loadgen/reading` and `repostate/statetest` were not read.

## Weaker without need, and restored

| Test | What it had lost | Now |
|---|---|---|
| `TestHangingDocumentsDelayNoCheckOfTheirHostsOtherAccounts` | It no longer filled the slots of the queue for unresolved documents. | 16 real hanging documents fill them. 15 of 15 runs pass with `-race`. |
| `TestAccountThatItsHostNeverHadIsHiddenAfterARestart`, deleted | No replacement asserted that a genuine new account is not fetched after a restart. | `TestNewAccountThatNoListingHasReportedIsNotFetchedAfterARestart`; 15 of 15 |
| `TestRedactionHidesWhatALabelerHasTakenDown` | It no longer read without a header from a default labeler. | It runs with both kinds of labeler; 10 of 10. |

## Weaker, and not required by the design

| Test or promise | What is weaker | Reason |
|---|---|---|
| `TestJetstreamReportsTheGapOfAnOldDiskButNotOfAReboot`, without an archive | A cursor from a client's clock resumed after a plain reboot. It now gets `OutdatedCursor`. | Such a view cannot tell a reboot from an old disk, and accepting the cursor lost deletions. The design promises valid cursors only with an archive. `docs/streams.md` states the limit, but also says that a cursor survives restarts. |
| `TestParametersThatTheLexiconsAllowAreAccepted` | `filter=posts_with_polls` was accepted, and is now refused, as is any unknown `sort`, `filter`, `feed` or `algorithm`. | Ignoring a parameter gave wrong answers. But a lexicon's `knownValues` is an open set, so a newer client gets an error where it got the default. |
| `TestKnownIssueUnreadCountEndsAfter2000HiddenItems` | It expected the exact count. `TestUnreadCountThatReachesALimitIsMarkedAndContinues` expects a mark and a cursor. | A work limit, in `docs/limits.md`. A standard client still sees a low count, and no expected failure records that. |
| The model of `TestResponsesMatchModel`, `TestFlatThread` | A block hid two accounts from each other and from no one else. It now also separates their posts for other readers, by an account's newest 20 list blocks. | It follows the reference AppView. The tests are as exact about the new rule. |
| Readiness of a restarted query node | It was ready within 30 s, and can now take 5 minutes. Redacting reads give 503 meanwhile. | It showed taken-down posts before it had caught up. |
| Synthetic workloads | A 400 `BlockedActor` or `BlockedByActor` to a signed-in read is accepted, although the dataset has no blocks. A 401 or 403 is a failed read, and no longer a wrong answer. `getPostThread` lost `limit=30`. | They share the load generator's checker, which also adds order, completeness and revisions. |
| The checker's rule against hiding an active account | It exempts a message without a status that has `MayBeUnconfirmed`. | Only the new simulation sets that, so no existing test is looser. It stays set for the rest of a run after an old disk or a reboot without an archive. |

## Weaker, because the design withdraws the result

| Test | What is withdrawn |
|---|---|
| `TestJetstreamResumesAReplayThatBeganAfterARebuild`, `...AfterTwoRebuilds`, `TestJetstreamReportsTheGapOfARestore`, `TestChangesOfEarlierFormatsKeepTheirEventTimes`, and the old disk with an archive | Jetstream has one horizon. Earlier events are not replayed, and earlier cursors are refused. The replacement still resumes at every later cursor, and still reports each rebuild. |
| `TestAccountsOfAnUnreachableHostAreUnconfirmedInAnEmptySink` | Its last assertion is inverted: a relay's word no longer confirms a new account. `docs/promises.md` says so. |
| `TestKnownIssueHiddenAccountLeavesCountsInParts`, `...CountIncludesARefusedReplyBeyondTheNewestHundred` | A count is exact, absent or marked. `docs/promises.md` says so, and exempts a viewer's chosen labelers. Clients cannot opt out of a default labeler's takedowns. |
| `TestKnownIssueDeletionBeforeACompleteMoveCountsAsALoss` | Its result holds for moves by Mumble's clients. After another tool's move, a kept revision can get `NotYet`. |
| `TestUndoLimitsItsListingIfTheViewIsCurrent`, and its browser version | The limit of 10 pages. A current view now causes no listing. |
| `TestLostEventsOfAHostAreReported`, `TestRelayTakesTheSealsOfAFormerHost`, `TestSpooledFramesThatAnAdoptedHeadOvertakesAreReportedWhole` | Callbacks for recovery from relays, which the archive replaces. |
| Browser: a mute at a host of an earlier release, and a move to a host that ignored `keepDeactivated` | Support for running hosts before 68e91c97. |
| Four expected failures: the delayed notification, the contended draft, the backdated reply and the stalled labeler | They keep their scenarios and assert the limit, which `docs/limits.md` states. |

## Equivalent or stricter

| Tests | Change |
|---|---|
| Most of `internal/sync`, including the simulated fault schedules and the overload scenarios | Moves and renames. The renamed timeouts and limits have the same values, and the 5,000 seeds draw in the same order. |
| `TestStalenessIncludesRepairsThatWaitForAWorkingHost`, `TestAbsenceOfAWebDocumentIsLookedUpAgainBeforeItIsUsed` | Unit tests with the same assertions |
| The spool's known issue, `TestFramesBehindTrimmedOnesAreCopied`, the label tests' cursors and probe | The same results through other interfaces |
| The former expected failures of staleness, an account that its host never had, unknown threadgates, a redacted like, a rounded cursor and the undo | They assert the right result. |
| The former expected failure of a lost minimum revision | It moved to the indexer, which has the evidence. |
| Notifications, blocked followers and muted replies in the query, interop and independent tests | Exact expectations of the corrected behavior |
| `TestRestoreKeepsAccountChangesFromBeforeTheRelayWasEmptied` | It no longer waits for seals before the restore. |
| Browser: proofs, forgeries, the 503 message, and a deactivation during a move | The same assertions, or more |

No existing test changed in `internal/platform`, `app`, `apps` or `test/{jetstream,oauth,services,stalecommits,identities,relaycost,standarddirectory}`.

## Promises and limits

About views and streams, `docs/promises.md` promises less in two places, both by design: counts, and new accounts. `docs/limits.md` lowers no limit of a view.
Its two new rows bound new features: blocked followers, and list blocks for other readers.

One sentence now promises too much. A new host's revision is said never to satisfy a minimum revision that the move lost, but a view that missed the move of a
`did:web` can accept it, as `docs/api.md` says. No expected failure records that.
