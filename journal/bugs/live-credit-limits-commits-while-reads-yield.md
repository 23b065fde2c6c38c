# The scheduler limited commits while reads yielded to them

Found by a model-run measurement of `active-readers-3x.yaml` with the view on three processors.

## How it showed

The view refused two thirds of the reads, and freshness p99 was still 3.8 s. On a slower machine, up to 35,000 commits were deferred.
On average, 7.7 goroutines of the live class waited for a turn, while the class held 1.24 processors. Its credit was 1.33.

## Cause

The read gate and the scheduler disagreed. The gate lowered the reads' rate for commits that were behind, but while input was over 10 ms late,
the scheduler still limited the live class to 4/9 of the processors. The remaining reads and the refusals kept input that late.

## Fix

While reads yield, the gate calls `PrioritizeCommits`, which exempts the live class from its credit for 100 ms. The fair queue still gives fills their share.
[The decision](../decisions/reads-beside-an-indexer.md) has the rule, and [the measurements](../measurements/view-above-its-capacity.md#the-exemption-from-the-credit) have the figures.

## Cost

One comparison for each event of the scheduler, and one lock for each sample of the gate while reads yield.
A burst of commits has the exemption until the gate sees their growth, which takes 0.34 s in the model.

## Test

`TestPrioritizedCommitsNeedNoCreditForALimitedTime` and `TestCommitsArePrioritizedOnlyWhileReadsYield`.
