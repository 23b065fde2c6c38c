# One limit of calls in flight to each partition

## Problem

[Cold query nodes collapsed](../bugs/cold-query-nodes-collapse.md) because each sized its concurrency for a distant partition, whatever the cause of the delay was.

## Options

| Option | Result |
|---|---|
| Only asking the refusing partition again | 68% of the reads still failed, against 77 to 84% (a prototype, 14 nodes). |
| A fixed limit of 2 for the prompt lane | No failure in that prototype. But the other lanes allow 19 more calls, which 30 nodes multiply to 570, and a read of a distant partition waits for a whole further round trip. |
| A limit that starts at 2 and doubles | On paper, it needs four round trips to cover a partition that takes 300 ms, and `TestColdReadsOfManyPartitionsDoNotQueue` allows three. |
| **A limit for all lanes that starts at 8** | Kept. 64 nodes stay within a partition's 512 without any refusal. |

The limit grows by one for each call that took at most twice the fastest of the last minute, which separates distance from queueing. Slower calls lower it to 16 calls for all partitions together, but to no less than 2 or more than 8 for one. A refusal halves it, down to 2.
A caller takes its cells only once it has its permit, so a busy partition gets larger calls, which cost it less for each query. Bulk lanes take at most half of the limit.
The calls to a straggler's memory have a limit of their own.

## What failed

- My first version never went below 8 without a refusal. No read failed, but with 30 nodes the partitions still spent most of their time on calls of seven queries, and the slowest 1% of cold reads took 0.6 to 1.1 s. Going down to 2 made that 0.1 s.
- With one bulk permit, each of the 16 bulk workers waited for the calls of all others: 1.7 s for a round of 0.1 s in `TestBulkBatchesMergeWhileTheyWaitForAPartition`. They now share their queues.
- Calls to a partition that had stopped kept all permits until their timeout, so further reads failed after 3.4 s instead of at once (`TestStuckCallsDoNotDelayReadsOfAPartitionThatIsDown`). The limit is suspended while a feed is down.
- `TestBacklogOfAStragglerIsBounded` then failed in 8 of 12 runs. With few permits, seven small calls pass between two large ones, and the mean duration of the last calls
  was that of the small ones. The mean is now weighted by cells, and the test passed 190 times of 190.
