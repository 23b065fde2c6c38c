# Review of the tests that 5d6846cd to 26e89b98 have changed

Checked by an independent model reviewer who wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `TestKnownIssueRehearsalStopsAHostThatCannotReachItsArchive` | Replaced by `TestRehearsalDoesNotReplaceAHostThatCannotAnswer` | Stricter: the same outage, a stopped host, a restart of the copy, and the directory's incarnation. |
| `TestKnownIssueRestoreToATimeDoesNotAnnounceAGivenUpAccount` | Replaced by `TestRestoresToATimeAnnounceTheDeletionAndTheReturnOfAnAccount` | Stricter: exactly one event with its status, in three restores. |
| `TestRestoreToATimeAnnouncesAndListsOnlyWhatItUndoes` | Also expects the given-up account's event | As strict: still an exact list. The old one asserted the bug. |
| `TestKnownIssueUnreferencedBlobIsNotMoved` | Replaced by `TestUnreferencedBlobMovesWithItsAccount` | Stricter: also an upload during the move, and the blob of a deleted record. |
| `TestKnownIssueRecoveryFromAnExportActivatesADeactivatedAccount` | Replaced by `TestRecoveryFromAnExportKeepsTheStatus` | Stricter: also a reactivation. |
| `TestKnownIssueRecoveryChangesTheIdentityBeforeARefusedSignUp` | Replaced by `TestRefusedRecoveryNamesNoHostThatLacksTheAccount` | Stricter: the same assertion, two sources, and the completion. |
| `TestKnownIssueRevisionLostInARestoreIsMetAfterAMoveToAStandardHost` | An ordinary test | Stricter: it requires `NotYet`, not any error, and that kept revisions are met. |
| `TestKnownIssueDownloadEndsInAnOutageOfAMinute` | Replaced by `TestDownloadContinuesAtItsOffsetAfterALongOutage` | As strict for users, one layer higher. No test shows that a restore calls `OpenDownload`. With separate processes, a restore from a mock S3 server continued a 4.9 MB snapshot at its offset after a cut of 45 s. |
| `TestOnlyAProxyNamesTheClient` | One case is deleted, and the public URL is no input | As strict: that case asserted the bug, and its peer is now covered with the opposite result. |
| The restore fixture, `readRelayRecord`, `mockRelay` | A store identity, a flag, an optional field | No assertion changed. |
| The browser's move test | One more blob | Stricter. |
| Scripts `empty_relay_omits_missed_key_change`, `empty_relay_omits_missed_reactivation` | Replaced by `TestEmptyRelayPublishesMissedChangesOfStatusAndIdentity` | The assertions are stricter. The relay is stopped, not killed; a killed group of three processes published the missed reactivations, handle and key too. |
| Script `undo_at_unaware_host_meets_lost_revision` | Replaced by `TestReturnOfAWebAccountToAnUnawareHostReportsTheLostRevisions` | It checks the host's report, not a view's answer. Other tests cover a view's use of that report. Accepted. |
| Script `direct_app_query_has_internal_field` | Replaced by `TestOnlyAMumbleHostGetsTheFieldForItsMutes` | As strict. Mutes applied with real hosts and views in all four pairs of this release and 2ed7ce04. |
| Script `private_peer_chooses_its_rate_limit_key` | Replaced by a case of `TestOnlyAProxyNamesTheClient` | As strict for the filter. Through a follower of a real group, a private peer got 70 of 120 requests limited, and the named proxy none. |
| Script `host_policy_fails_cached_reads_in_outage` | Replaced by `TestHostPolicyDoesNotExpireACachedAbsence` | As strict: the same policy and delay, for a DID and a handle. |

## Intermittent failures

The new tests with elections, restores or sleeps ran 12 to 40 times each, at a load average of about 80 on 32 processors.

- `TestFeedPositionThatADeposedLeaderHasReusedIsReset` failed once in 20 runs. It read the last kept position while the group could still commit a change. It now takes the survivor's last committed offset after the loss of the majority, and passed 150 runs.
- `TestHostPolicyDoesNotExpireACachedAbsence` never failed, but the reversal of the policy can end its cells after the first read. It now reads and waits twice.

## The arguments without a fix

These are the cases of [wrong-answers-without-a-fix.md](../decisions/wrong-answers-without-a-fix.md).

| Case | Verdict |
|---|---|
| A recent copy of a view's disk | Sound for an outage of the archive. For the second before a crash it is not shown to be impossible: the text names a fix, an archive write before a fetched commit is served, which nobody has built or measured. That part is an open bug. |
| A lowered Jetstream cursor | Sound. |
| A kept revision after another tool's move | Sound in general. While the former host still has its copy, equal roots would prove the special case of an account without later writes. |
| Replies under an inactive root | Sound, and the response is marked. |
| Two views with one secret and one archive | Sound. The choice errs toward the reversible result. |
