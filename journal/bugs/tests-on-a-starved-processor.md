# Two tests failed on a starved processor

**Found by** one failure of each with the race detector. Both repeat if several copies of the test share one processor.

| Test | Before | Cause | Fix |
|---|---|---|---|
| `TestOldStateCatchesUpFromCopiesAndReplicasResume` | 12 of 12 cases failed, on half of a processor | Its six cases kept 384 sign-ups in flight. That queue outlasted each attempt's 5 s, and the repeated attempts kept it as long. Behind that was [a bug of the product](slow-restore-ends-directory-recovery.md). | `CreatePopulation` narrows its window while answers take over 2 s. |
| `TestBurstIsDownloadedAboutOnceAndOnlyForOwnSlots` | 4 of 4 failed, on a quarter | The test was wrong. At 20 sign-ups a second there is no burst, so replicas overlap unfiltered reads, as designed. The gateway sent 10,008 to 19,391 entries. The timeouts that we had blamed are incidental. | The real directory still checks the lookups. The downloads are counted in a replay of its log in virtual time, with the same limits. |

Under the same conditions, all 12 cases and all 4 runs now pass. The replay counts 4,966 entries from the directory and about 680 from the gateway. It fails if reads keep overlapping (53,606 and 55,206), and if they are not filtered (5,166 from the gateway). Its log is unsigned.
