# A review of the tests that changed with the archive

The archive replaced seals and the relays' recovery stores, and over 100 tests went with them. A deleted test can hide a lost result.
The reviewer is a model that wrote none of those changes. It compared 68e91c97 with main in `internal/{host,storage,directory,relay,cli,atproto}`,
`test/{upgrade,replication,limits,workloads,hostcost,peers}` and `workloads/`.

It read the diffs of the modified tests, and the replacements in `restore_archive_test.go` and `restore_backup_test.go`. Of the deleted files it read
`restore_{gaps,departed,placeholder,inactive,rebuiltrelay,skipped}_test.go` and `issuedseq_test.go`. The other deleted files, mostly about seals and merges, were judged
by their tests' names and comments, and so were eight seal tests deleted from `recovery_test.go` and `recovery_wait_test.go`.
It did not compare the programs' set-up that moved to `test/peers/peertest`, or the generator of the upgrade fixtures.

It then ported eleven deleted tests to today's code. **Eight of them failed**, each in its one run. Reading had suggested only gaps in coverage.

## Results that no longer hold

The former tests are in 68e91c97, under `internal/host`. The results are those of the review, before any fix.

| Former test | Result of its port | Does the design withdraw it? |
|---|---|---|
| `TestRestoreFromAnExportRemembersRequestIDs`; `TestRestoredHostRemembersTheRequestsThatAnExportHasReplaced` was not ported | **With an archive**, commits that come from a view's export have no request IDs. A retry recreates a deleted record. | No. `docs/api.md` promised one execution for 2 hours, without an exception. |
| `TestRestoreDoesNotAnnounceAnInactiveSignUpAsActive` | A restore from a file emits an active `#account` for a later sign-up that the relay reports as deactivated. The account ends up deactivated. | No |
| `TestHostOnItsFormerMachineDefersALostRotation`, `TestLostRotationIsRepeatedOnlyAfterALateRelaysCommits` | Without an archive, the host signs above an acknowledged post before a late relay returns it. The post is lost, and listed. | For a removed relay, a listed loss is allowed. The first test's relay is only down, which `docs/replication.md` states as a limit. |
| `TestLateRelayCompletesOrHidesTheCopyOfAnAccountThatLeftMeanwhile` | If the late relay withholds the commits, the departed copy is not marked as lacking them. | In part: departed copies are no longer public. |
| `TestRestoreReportsTheLostImportOfAnOlderExport`; two similar tests were not ported | Without an archive, an activation succeeds although an import is lost. | Only seals recorded the import. The archive keeps it. |
| `TestBackupBeforeAnImportRecoversThePreviousHostsCommits`, `TestRestoredStreamHasNoCommitOfADesynchronizedAccount` | The head is not recovered from the relay. The account is listed and refuses writes. | The second needed a relay's export. The first did not, so it recovers less than before. |

## The fixes

| Result | Fix |
|---|---|
| Request IDs of an export | [A refusal](../bugs/restore-forgets-request-ids.md) |
| An inactive sign-up | The account is created with the relays' status. |
| A lost rotation | While a relay is pending, the host repeats the rotation at the head's revision plus one. A late commit with the same `prev` replaces that empty commit, and the host signs the result again. Deferring the signature was rejected: if the relay is gone for good, the export would not verify for a week. |
| A departed copy | A late comparison marks a fenced account as incomplete. |
| A backup before an import | The replay accepts the previous host's commits of an incoming account, once a commit of this host proves that the move has ended. |
| A desynchronized account | The replay had chosen the branch that the owner gave up. It now tries the commits after the earlier restore first. |
| A lost import | None. An inactive account's import has no event, and an event would publish a private change. It is a stated limit. |

The tests below that were weaker for these reasons have their former assertions again.

## Tests that were restored

`restore_incomplete_test.go` has six. Each passed 8 of 8 runs. None was run against a deliberately broken host.

| Test | Compared with 68e91c97 |
|---|---|
| `TestSecondRestoreKeepsTheCopyOfADepartedAccountIncomplete` | The same |
| `TestActivationOfAnInactiveAccountDoesNotGiveUpLostCommitsSilently` | The same assertions. The relay withholds a post instead of a move's export. |
| `TestLateRelayCompletesTheCopyOfAnAccountThatLeftMeanwhile` | Only the case that still passes |
| `TestBackupBeforeAnImportDoesNotFork`, `TestRestoredStreamHasNoCommitOfADesynchronizedAccount`, `TestRestoreDoesNotForkBelowTheHeadOfARelayThatStartedEmpty` | **Weaker**: the head is recovered, or else the account is listed and refuses writes. |

## Other weaker tests

| Test | Reason | Verdict |
|---|---|---|
| Seals and merges; the former-machine tests' later password; `TestRestoreKeepsLaterStatusChanges`; backups in `TestDataOfEarlierReleasesOpensWhole` | Without an archive, credentials are disabled, later private state is lost, and a deleted account returns as deactivated. | By design. With an archive, `TestRestoreFromTheArchiveKeepsEveryAcknowledgedChange` asserts the former results. |
| The rest of `restore_{gaps,inactive,inactivehead,placeholder,rebuiltrelay}_test.go` | What only a relay's recovery store had now needs the archive or a view. No replacement has a stalled stream, or a key that changed before the relay verified a commit. | By design, with less coverage |
| Five expected failures of `storage/replication`, and those of the directory's second log, its conflicting change and the relay's clock | Their replacements have an archive. Without one the faults remain, and only the removed member and the conflicting change still have a test. | Less coverage |
| `TestRestoreRevivesNoSpentCredential` | The session of an account without a password no longer survives a restore from a file. | By design. The archive's scenario "sessions" has it. |
| `TestRestoreRecoversCommitsAfterARotationWhileDeactivated` | The head is a new commit after the last one, with the same records. | No record is lost. |
| `TestOldDiskWithoutRelayResetsAuditCursors`, `TestForkOnOldDiskIsReported` and the other tests of `--recovery-timeout` | The relay is removed or absent instead of timing out. The fork's head must now be signed. | By design |
| `TestEachOvertakenFormSucceedsAfterAnotherCheckOfItsClient` | It requires the second check only for the first request of each action. It and three others now detect that check by its ticket, not by a seq. | Slightly weaker |
| `TestPutPreferencesDoesNotUndoAnotherSessionsRevert` | The other session must now read before its write. | A change of behavior: a write that succeeded can get `InvalidSwap`. |
| `TestCommittedSeqCountsAsIssuedBeforeTheLeaderAppliesIt`, `TestUnsignedRevisionOfALateRelayFencesOnlyAHostedAccount`, `TestUnsignedRevisionDoesNotFenceAHeadSignedSinceTheRestore` | The review found no replacement. | Less coverage |
| `TestStandaloneHostBecomesAGroupAndIsRestoredFromABackup` | Its hosts now have an archive. | The procedure without one is no longer run there. |
| `TestPublishedMoveOfFormat2CanOnlyBeCompleted`, `TestResumedMoveKeepsTheStatusThatTheOwnerChose`, `TestRollingUpgradeUnderLoad` | Cases for releases before 68e91c97 are gone, and so is every order with relays before hosts. | By design. The rolling upgrade now also checks a restore. |

## Equivalent or stricter

- Renamed identifiers and moved packages: `handover`, `host/{admission,directoryclient,oauth,state,recovery/seals}`, `relay`, `test/{limits,peers,hostcost,workloads}`.
- Set-up only: the archive in `cli/cluster`, password resets after a restore from a file, expired operations in `directoryrestore_test.go`, the limit of `TestBlobSizeLimit`.
- `TestHostRefusesAChangedPublicURL` replaces a test in which the host started. Expected failures that became stated limits run the same scenarios and assert today's result.
- No existing file in `workloads/` changed. No diff that was read loosens a limit, a timeout, a rate or a seed.

## Promises

For hosts, the directory and relays, `docs/promises.md` and `docs/limits.md` promise no less, with one exception: an account's blobs now have a default quota of 10 GiB,
and had none. The promise that a restored host catches up from its relays no longer covers statuses exactly, as designed. The twelve cases that Mumble cannot prevent were known issues before.
