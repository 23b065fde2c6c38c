# Review of changed tests: a relay's lost disk, and a view's answers

The changes of b1bf6ad1, 782e8507, 276163de, 8ea17487, 9ed60f12 and 681ffa43 were checked by an independent model reviewer who wrote none of them.

## Tests

| Test | Change | Verdict |
|---|---|---|
| `TestKnownIssueFloodOfOlderCommitsPostponesARepair` | It asserted the delay as correct, beside a new exception in P5. | Weaker. The promise is restored, and `TestKnownIssueFloodThatSaturatesTheReaderPostponesARepair` is an expected failure again. It keeps the new upper bound. |
| `TestKnownIssueUnarchivedDeactivationHidesAMissedReactivation` | An ordinary test with the same steps. It waits for the event, instead of requiring it before the next commit. | As strict for what is promised, and it now checks the account and the status. |
| `TestKnownIssueRecentCopyOfADiskLacksAFetchedCommit` | Its steps, which include an outage of the archive, show a stated limit. A new test has the fixed case. | As strict. |
| `TestKnownIssueJetstreamWithoutAnArchiveMissesTheGapOfALoweredCursor` | It shows a stated limit. | As strict: the same steps, and one outcome. |
| `TestKnownIssueKeptRevisionIsRefusedAfterAnotherToolsMove` | It shows a stated limit. | As strict. |
| `TestKnownIssueChainOfFalseRootsLiftsAThreadgateOutsideThreads` | Merged into `TestFalseRootsOfAncestorsLiftNoThreadgate`. | Stricter: the counts and the notifications are checked for every length. |
| `TestKnownIssueManyActivationsOfAWebAccountReportAKeptRevisionAsLost` | It posts after each activation. Its former steps are an ordinary test. | Stricter. |
| `rebuilt_view_hides_replies_under_inactive_root.py` | Deleted in favor of a test whose thread has a gate. | Weaker: nothing showed a thread without a gate. `TestKnownIssueRebuiltViewOmitsRepliesUnderAnInactiveRootWithoutAGate` does, without a real host. |
| `TestBacklogBeyondTheMemoryBudgetDelaysOnlyItsAccount`, and the test of two relays' spooled copies | The engine's wall clock is frozen. | As strict for commits that are not late. `TestLateCommitPassesABacklogWhileTheStoreIsSlow` has a late one, in virtual time. |

## Rows that [the unpreventable cases](../../docs/unpreventable.md) have gained or widened since b3ba5c42

| Row | Verdict |
|---|---|
| A flood that saturates a view's reader | Moved back to the known issues, because it contradicts P5. [No fix was found](../bugs/overload-postpones-a-repair.md). |
| Replies under an account that the view has only known as inactive | Stays for a standard host. The journal names a fix for a Mumble host, and rejects it only for what it discloses, so that case is a known issue again. |
| A recent copy of a view's disk | Stays. It is narrower than before. The remaining histories differ only if ingestion stops with the archive, or a reboot hides a dead host's accounts. |
| A view crashes before it has noticed a host's failure | Stays. The longer time for a standard host corrects the text, not the behavior. Faster sweeps would shorten it, and none can remove it. The journal named a fix that has since been built for another case, so the reason why that does not suffice [was added](../decisions/replay-confirms-an-old-disk.md#a-wrong-guess). |
| A lowered Jetstream cursor without an archive | Stays. Another test requires the opposite answer for the same request and disk. |
| A kept revision after another tool's move | Stays. Only its test has changed. |
| Two views with one secret, while a partition is down | Stays. The inputs are those of a rebuild, and the choice is the reversible one. |
| An asynchronous host's rebooted majority, and its silent relay | Both stay. [Each has two histories](../decisions/waits-of-an-async-host.md) with the same inputs, and any answer loses an acknowledged commit in one. |
| A web cache whose origin has refused every query | Stays. The inputs are those of a conforming server that always refuses queries. The alternative makes such accounts unavailable after each start. The former host's write is also still in the known issues. |
