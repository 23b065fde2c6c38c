# Admitting reads beside an indexer

## Problem

[A view of one process collapsed just above its capacity](../bugs/view-collapses-above-its-capacity.md). [The gate](admission-without-a-queue.md) was built for reads that need only a processor,
and Go has no priorities: with a thousand runnable reads, each step of a commit or a fill waits 100 ms.

## Design

| Question | Rule |
|---|---|
| What is the queue? | The runtime's, the paced reads, and the reads that wait for a small fill while fills wait for a processor. A wait for a disk or another node does not count. |
| Who gets the processors while input is 10 ms late? | Reads up to a guaranteed rate, then all other work, then further reads. Those wait in order, and each round trip of the probe resumes eight for each processor. |
| What is guaranteed? | 1.3 times the rate of the last 3 s, so a purge, a catch-up or a compaction takes nothing from reads. A higher rate is reached within a fraction of a second or, for 5 s after commits were behind, by a tenth each second. |
| When do reads give way? | While over 128 new commits are in the backlog, the rate falls with a time constant of 1 s, to a quarter of the reads' earlier rate at least. It does not fall if only the commits have grown, by a quarter over the last 10 s, or over the 30 s before they fell behind. A backlog from an outage does not count. |
| What do commits get then? | [The live class needs no credit](../bugs/live-credit-limits-commits-while-reads-yield.md) while reads give way. Twice the credit (reasoned) would be 8/9 of the processors, which is nearly the same with one more constant. |
| How many are refused? | Enough for a delay of 30 ms, and for half of the length at which refusals began, which shows that no pool is full. The share stops rising while the queue shrinks. |
| When do refusals resume? | After 0.5 s, if the last one is under 5 s ago. With the full tolerance, and its extension for lost time, `view-overload.yaml` had gaps of 6 s at 30% excess. |

A node without an indexer paces nothing, and gets only the last two rules. [The measurements](../measurements/view-above-its-capacity.md) have the results.

## Rejected, and wrong guesses

- **Only counting the reads that wait for fills** (built). Refusals began, but at 75%: 2,700 answers a second, where 8,600 had just been served. Freshness p99 was 3.4 s.
- **The wait of a fill's turn as the signal** (reasoned). One client's large fills or searches would get everybody refused.
- **Counting every wait for a fill** (reasoned). A query node with distant partitions would refuse reads at 90% load.
- **A larger credit for commits at all times** (reasoned). A burst of writes, or the backlog of a directory's outage, would then get reads refused.
- **Refusing reads whenever commits lag** (reasoned). The same, and refusals start only after 2 s. The backlog is fair among accounts, so 3,000 commits in it made the busiest ones 11 s late.
- **Eight reads per poll also while commits are behind.** In the model, commits that need 65% of the processor fell 10 s behind. It is one then.
- **Only comparing commits with their last 10 s** (first version). In the model, a lasting flood of commits became their usual rate and starved the reads, and commits fell 3.3 s behind when both loads rose together.
- **Always raising the rate slowly** (first version). A step from 1,700 to 7,000 reads a second waited 200 ms, and 4,400 were refused, although the view then served 12,000.
- **Never pacing reads with a minimum revision.** If most have one, commits starve as before. They pass only while they are under a quarter of the reads.
- **The wait of the last resumed read as the delay.** It lags behind the queue, and so did the share, which overshot into held refusals at 15% excess.
