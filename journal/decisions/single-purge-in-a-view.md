# A purge of single deletes in a view of one process

## Problem

In the second run of `overload.yaml`, 50,000 single deletes/s from 1,200 accounts took 13 and 31 s at p99 in the two views of one process. They must take under 10.
Hosts merge them into commits of 10.6. [The measurements](../measurements/single-purge-in-a-view.md) show three causes in the code, and a lack of processors in the slower view.

## Changes

| Cause | Change | Its own gain |
|---|---|---|
| Each account's turn fetched 256 KiB, which is 5 s of its commits, so one round over all accounts took 6 to 12 s. The faster view had a commit of 10 s while its backlog was 3 s of arrivals. | While more than 32 accounts wait, a turn of bulk commits is 64 KiB. | In virtual time with 409 accounts, every account's third commit is stored after 34 to 38% of the backlog instead of 93 to 94%. No gain in throughput. |
| Each commit read its account and then its 10 records, far apart | The consecutive commits of an account in a batch share one read of the account, and read their records in path order. | `BenchmarkPrepareSmallCommits`, three alternating runs: from 4.8 to 5.4 µs per delete to 2.9 to 4.1 in runs of 5 commits, and from 4.7 to 5.1 to 2.7 to 3.4 in runs of 20. A lone commit is unchanged. |
| The scanner read one page of each [tree](purges-without-proofs.md) in turn, so the slower view paid for all trees and used few before the last 10 s. | It reads up to 16 consecutive pages of one repository. | Not measured: trees are off on loopback. The faster view applied 38,000 deletes/s mostly with proofs, and at least 48,000 mostly without. |

Every commit's signature and root are checked as before, and the background's share is the same.

**Cost.** While many accounts wait, each gets 64 KiB for a round trip to its relay. Shorter runs give up a part of the second change's gain.

## Not built, and wrong guesses

- **Promoting workers until a read is late** (20 ms) instead of delayed (10 ms): built, dropped. In its one run 16% of the reads failed, but the load generator was saturated and reads failed without it too.
  Nothing showed it to be safe, and the slower view's reads were already above their threshold.
- **One update and one feed change for several commits.** I expected the costs per commit to be there. Applying and the feed took the same processor time as for the batched purge, 1.7 and 2.0 s of 39.
- **Larger batches of signatures.** They are 4% of the workers' time.

**Tests.** `TestOldestBulkCommitDoesNotWaitForTheWholeBacklogOfOthers`, `TestCommitsOfOneAccountShareTheirPrefetch`, `TestScannerCompletesASmallTreeBeforeItBeginsTheNext`.
