# Many cold query nodes made their partitions refuse most fills

**Found by** [the run with 30 query nodes](../measurements/final-runs-on-many-machines.md#the-same-view-on-30-query-nodes), in which 84% of the reads failed,
and reduced to `synthetic/query-nodes-collapse.yaml` by an independent, model-run study of the limits.

**Cause.** Three mechanisms fed each other once the partitions were short of processors.

1. A query node had up to 83 calls in flight to each partition, which admits 512. Delay added callers, so calls became smaller when they should have grown.
2. Only 16 idle connections were kept, so the further calls connected again.
3. A refusal counted as an absent partition. The post was published without counts, expired after 125 ms, and was then asked of every partition again.

**Fix.** [One limit for all lanes](../decisions/calls-in-flight.md), a pool that is larger than that limit, and a refused call is repeated at its partition alone.
A partition that has refused everything for 5 s fails its cells before any other is asked, until a probe is admitted.

**Cost.** A read that needs an overloaded partition waits for up to 5 s and can get 503, where it could be answered at once without counts. A partition that is down is treated as before.

**Tests.** `TestCallsInFlightToABusyPartitionAreBounded` (80 calls without the fix), `TestReadsWaitThroughBriefRefusals`, and `TestRefusedFillIsNotRepeatedAtEveryPartition`, which was a known issue.
