# A view of one process collapsed just above its capacity

Found by an independent, model-run test of the documented workloads on a slower machine.

## How it showed

`active-readers-3x.yaml` saturated the view. Up to 50,000 reads waited for seconds, almost none got 503, and freshness p99 was 8 to 17 s.
Where refusals did begin, they took three quarters of the reads at any excess, and answers fell to less than half of the capacity.

## Cause

The gate knew only the runtime's queue, and three things hid the overload from it or misled it.

- From a delay of 10 ms, the scheduler limits fills and commits to their shares, but reads take no turns. So new reads got the processors, and 979 of a pool's 1,024 connections
  waited for fills. That kept the runtime's queue just below the gate's threshold.
- Commits got 0.9 of three processors, and fell behind by 3,000 a second. Nothing told the gate.
- At 10,000 arrivals a second, its threshold of 80 reads is 8 ms. Compactions and commits delay input that long by themselves, so no share of refusals met it.

## Fix

[Reads beside an indexer](../decisions/reads-beside-an-indexer.md) has the design and its figures. [The heap's growth](heap-grows-under-saturation.md) made it worse.

## Cost

Two atomic additions for each commit, and two for each wait for a fill. Under a lasting overload, the gate aims at a delay of 30 ms, where it aimed at 80 reads.

## Test

`TestExcessOfReadsDoesNotDelayCommits`, `TestExcessIsRefusedWhileReadsWaitForLateFills`, `TestOtherWorkThatDelaysReadsDoesNotRaiseTheRefusals` and `TestReadsThatWaitForLateFillsCountAsAQueue`.
