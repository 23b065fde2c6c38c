# Regression tests for the faults of release bbd5010

## Problem

Release bbd5010 lost data, gave wrong answers and had security faults. Each needs a test that fails without its fix, and for that reason.

## Method

- **Release:** the test was copied into 46437e4, which has the release's code in today's package layout, with missing helpers and constants added.
- **Release, reduced:** the test failed there before it reached the fault, or did not compile. It was run again without the named part.
- **Overlay:** the test needs an interface that the release lacks, so it ran on the current code with the fix disabled by `go test -overlay`.

Each failure was seen in one run.

## Lost data

| Fault | Test | Failure |
|---|---|---|
| Legacy blob references are lost | `TestLegacyBlobReferenceIsListedAndServed` | Release: not listed, and the record is refused |
| An oversized blob stops a move | `TestOversizedBlobIsNamedBeforeTheMove` | Overlay, no early check: the move stops at activation |

## Wrong answers

| Fault | Test | Failure |
|---|---|---|
| An empty view with a host's first member down | `TestEmptyViewReadsAHostWhoseFirstMemberIsDown` | Release: "Profile not found" |
| The same for the directory | `TestEmptyReplicaUsesConfiguredMembersWhileTheFirstIsDown` | Overlay, members ignored: not ready in 60 s |
| An unfetched account is absent | `TestAccountsOfAnUnreachableHostAreUnconfirmedAfterALostDisk` | Overlay, nothing unconfirmed: not found |
| A member list needs the host's key | `TestKeyOfAnotherIdentityThatNamesTheHostIsRefused` | Overlay, key unchecked: the forged list is used |
| A float or nested record blocks an account | `TestDeleteAfterARecordOutsideTheDataModelIsApplied` | Release: neither converges in 60 s |
| Such a repository cannot be imported | `TestImportKeepsRecordsOutsideTheDataModel` | Release, reduced to the float: `malformed_record` |
| Galleries | `TestEveryKindOfMediaHasAView` | Release: no thumbnail |
| Embedded feeds and lists | `TestEveryKindOfEmbeddedRecordHasAView` | Release, without three earlier assertions: `viewNotFound` for the feed, which ends the test |
| Self-labels | `TestSelfLabels` | Release: no labels |
| Threadgates | `TestThreadgateRules` | Release: a forbidden reply is shown |
| Hidden replies | `TestFlatThread` | Release: 501. Overlay, `hiddenReplies` ignored: the reply is shown |
| Detached quotes | `TestPostgateDetachesQuotes` | Release: `viewRecord` |
| List blocks | `TestListBlockAppliesInBothDirections` | Release: the post stays in the timeline |
| A retry duplicates a write: Go client | `TestWriteWhoseResponseIsLostHappensOnce`, `TestUnconfirmedWriteThatAResumedClientRepeatsHappensOnce` | Release, accepting any error for `ErrOutcomeUnknown`: no retry; 3 posts for 2 |
| The same: command line | `TestPostThatIsRepeatedAfterLostResponsesIsPublishedOnce` | Release, without the error text: two posts |
| The same: web client | `test/browser/failures.test.js` | Release: no retry |
| Undo leaves duplicates | `TestUndoDeletesEveryDuplicate`; `failures.test.js` | Release, the first reduced to follows: 2 of 3 follows remain; 2 of 3 likes |
| A discarded post is published | `failures.test.js` | Release, without the waits for the error text and the delete request: the post remains |
| Mentions are lost while the view is down | `failures.test.js` | Release, without the error text: published without facets |
| Blocks lapse while the host is down | `failures.test.js` | Release, without the error text: the post is shown |
| The download after a move is outdated | `failures.test.js` | Release: the old host's archive |
| A non-ASCII link is refused | `TestValidate` in `internal/host/schema` | Release: URI syntax error |
| A commit names one path twice | `TestOperationsOfOnePathAreReducedToTheirNetChange` | Release: `missing_block` |
| Valid tokens are refused | `TestTokensOfJOSELibrariesVerify` | Release: `BadJwt` |
| Valid handle documents are refused | `TestHandleResolvesToTheFirstLineOfItsWellKnownDocument` | Release: malformed DID |
| Old archives are refused | `TestImportAcceptsAnArchiveOfVersion2` | Release: `malformed_commit` |

## Security

| Fault | Test | Failure |
|---|---|---|
| A refresh token deletes an account or replaces its keys | `TestRefreshTokenAuthorizesNoIrreversibleOperation` | Release: both methods accept a current and a replaced token |
| An account takes another host's `.test` handle | `TestAccountCannotTakeTheHandleOfAnotherHost` | Release: both claims verify |
| Sign-in sends the password to the claimant | `TestLoginSendsNoPasswordToAHostThatClaimsAnotherHostsHandle` | Release: prompts for the password at the claimant's host |
| `.test` resolves on a public network | `TestOnlyTheHostOfATestDomainVouches` | Release: verified |
| Service tokens have no limits | `TestServiceTokenLimits` | Release: issued for 600 s without `lxm`, and for protected methods |
| A password cannot be changed | `TestPasswordChangeEndsOtherSessions`, `TestUserChangesPasswordAndDeletesTheFormerCopy` | Release: 501; no such command |
| A taken-down owner cannot export or leave | `TestTakenDownOwnerSignsInOnlyToLeave`, `TestOwnerMovesAnAccountThatIsTakenDown` | Release: `AccountTakedown` |
| A former host keeps an account's data | `TestFormerHostErasesAMovedAccount` | Overlay, no erasure: the repository and the handle remain |
| No warning of a removed rotation key | `TestCommandsWarnOfARemovedRotationKey` | Release: no warning |
| Deleted text stays in host and view files | `TestDeletedAccountLeavesEveryFile`, `TestTextOfADeletedAccountLeavesEveryFile` | Overlay, `Transaction.Reclaim` empty: the text remains after 60 s |
| A client's `X-Forwarded-For` is trusted | `TestGetClientKey` | Release: the client's value is the key |
| `admin` and `www` can be registered | `TestReservedHandlesAreRefused` | Release: both are accepted |

## Not repeated here

`checking-procedures.md` has the failures of the workloads for interrupted moves, restored hosts, groups and directories, reactivation, an old view disk and `subscribeChanges`.
The following faults were checked with their fixes, and their tests were not run against the release again.

| Fault | Tests |
|---|---|
| `#identity` is ignored, and a reassigned handle stays | `TestIdentityEventOfAKnownAccountIsPassedOn`, `TestReassignedHandleMovesBetweenPartitions` |
| An edited lexicon is not reindexed; app panics are discarded | `TestEditedLexiconRebuildsTheIndexesOfItsApp`, `TestPanicsOfAnAppAreContainedAndCounted` |
| Status hides staleness; a healthy relay is demoted | `TestStateNamesItsCause`; the three outages of `TestEngineInVirtualTime` |

## What the comparison found

Four cases had no test, and now have one: a chain that continues after a float or nested record, a replaced refresh token, sign-in by a claimed handle,
and a handle document with a byte order mark or a second line. The first version of the refresh token's test missed the release's `deleteAccount`,
which took the token in `password`, not in `token`.
