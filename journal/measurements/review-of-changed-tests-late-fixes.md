# Review of the changed tests of the last fixes

The commits d68491ea, da2bb20c, 29bdec5d, 0223cebc, faf1468a, e5737872 and 65acdb9e, checked by an independent model reviewer who wrote none of them. None is weaker.

| Test | Change | Verdict |
|---|---|---|
| `TestErasureOfFlushedValuesHasReservedRoom` | It waits for a reserve of 68 MiB, instead of 48, before it erases. | As strict. The wait is an assertion, and demands more of the node. The disk is still full, and the workload and the space that must be freed are the same. |
| The simulated disk, `diskspacetest.Disk` | `Fill` waits for the writes and allocations in progress. | As strict. It still leaves only the requested bytes. It no longer takes space that was already granted, which no file system does. |
| `TestRestoreTakesACommitThatTheViewHides/deactivation` | It expects the deactivation, and activates the account before it reads the record. | Stricter. The former public read asserted the bug. The record must still be there. |
| `TestContinuedRecoveryFailsOnlyIfAWithholdingViewHasALaterRevision` | A second device continues the recovery. | As strict. The first device can now download the revision, which `TestContinuedRecoveryDownloadsFromAViewThatHasTheInterimKey` asserts. The second cannot, and has the same assertions. |
| The overload simulation | It passes `BeginFetch` to the engine. | As strict. That is nil in every earlier test. |
| `TestEachExpectedFailureIsAKnownIssue` | It no longer checks the scripts of `test/knownissues`. | As strict. That directory is gone, and the check of Go tests is unchanged. |
| The simulation's `isHeldUntil` | A later revision excuses a relay only if the host signed one before it had time to fetch. | Stricter. The new condition implies the former, so more commits count as held, and each caller excuses less for those. `hasHadTimeToFetch` takes the host from the loss, which `isExposed` requires to be the commit's. |

Another model reviewer, who had not written them, read the changes of existing browser tests in 10dbe76e and 7c73ad0b. They narrow locators and set one start route, and change no assertion or timeout.
