# Review of the changed tests of moves and restores

These tests were changed after b3ba5c42, and checked by an independent model reviewer who wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `internal/host/testdata/policies.txt` | `uploadBlob` has the guard `StillHosted`. | Stricter. |
| `test/simulation/testdata/bugs/relay-forgets-bans.patch` | It replaces a condition that has become shorter. | As strict: the planted bug still skips every archived policy. |
| `TestRestoreTakesACommitFromAViewThatAwaitsItsConfirmation` | It expects the last commit's record instead of its head. | As strict for users. The view's cursor may make the host sign the head again. The record is in no other commit, and a fenced account refuses its public read. |
| `TestRestoreTakesACommitThatTheViewHides` | The same. | As strict for takedowns. For a deactivation, the public read [asserted a bug](../bugs/restore-from-a-view-publishes-a-hidden-account.md). The reviewer made it require the deactivation first, which only adds an assertion. |
| `movelease_test.go` and `inviteredaction_test.go` of the host, `internal/view/import_test.go` | Tests were added. | The existing ones are unchanged. |
| `TestContinuedRecoveryFailsOnlyIfAWithholdingViewHasALaterRevision` | A second device continues the recovery. | As strict. The first device now gets the later posts, which `TestContinuedRecoveryDownloadsFromAViewThatHasTheInterimKey` requires. |
| `TestKnownIssueNewHostSignsBelowAnImportThatIsAheadOfItsClock` | It became `TestNewHostWithASlowClockContinuesAboveTheImport`. | Stricter: it must pass, and checks the next write too. |
| `TestKnownIssueAccountStatusCountsTheBlobsOfALostArchive` | It became `TestAccountStatusOmitsTheBlobsOfALostArchive`. | Stricter: it must pass. The case that remains has its own expected failure. |
