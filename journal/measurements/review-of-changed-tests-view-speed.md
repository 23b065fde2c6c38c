# Review of the changed tests of a view's storage and caches

The changes since f04093a9, checked by an independent model reviewer who wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `TestKnownIssueRefusedFillIsRepeatedAtEveryPartition` | It became `TestRefusedFillIsNotRepeatedAtEveryPartition`. | Stricter. It allows one fill instead of nine, and also checks each read's error and the count after the refusals. |
| `querytest.Partition` | `RefusesFills` returns `ErrOverloaded`, and a list of an `Unlisted` index is an invalid query. | As strict. It follows the real indexer in both. |
| `TestResponsesMatchModel` | It has a fifth scenario, with filters. The model omits a withheld parent instead of expecting a placeholder. | As strict. docs/reads.md says that such a part is omitted without a placeholder, and the model already did that for a quote. The four earlier scenarios keep their seeds. |
| `TestFilterAnswersOnlyForListsWithoutEntries` | It removes the table of counts before its assertions. | As strict. The table would answer first, and the filter would go untested. `TestCountsNeedNoReadOfTheStore` covers both together. |
| `TestListFilterHasEveryStoredList` | A count that passes the filter comes from the scan instead of from the store. | As strict. It now compares the scanned counts with the model, and the other model tests still compare the stored ones. |
| `TestListFilterHasEveryListOfTheServedState`, `newCountStore`, `manualPoller`, `startBenchmarkPartition` | They follow changed signatures. | No assertion changed. |
| `compareReaders` of the write-back store | It also compares `GetGroup`. | Stricter. |
| `TestSyncDataSucceedsDuringGarbageCollection`, `TestSyncDataReturnsTheKernelsError` | They moved to the package `durable`. | Unchanged. |
| `BenchmarkPurge` | Its commits are sorted and prepared, as verified ones are. | It asserts no speed. Its times are not comparable with earlier ones. |
| `TestFeedPositionThatADeposedLeaderHasReusedIsReset` | It takes the kept offset after the survivor has stepped down. | As strict: without `checkPositionIsUnique` it failed 15 of 15 runs. The feed ID was still read early, so an election in between would have failed it. This review moved that read too. |
| `TestHostPolicyDoesNotExpireACachedAbsence` | It reads and waits twice. | As strict: without the comparison of digests it failed 3 of 3 runs. In two probes of 20 s the digest never changed, so the second round is only a precaution. |

## Intermittent failures

The new tests of these packages were repeated on 32 processors at a load average of 30 to 340, without a failure: those of the query node's cache 120 times and 8 times with the race detector,
those of the indexer 29 times, those of the fill cache and of the query node 30 times, and that of cached absences 20 times.

One more race was found by reading. `TestSmallPartitionMergesTheBatchesOfAQueryNode` started its clock in the reader's goroutine. If that started late, it got a full batch, which no pause follows.
The clock now starts before the first change.
