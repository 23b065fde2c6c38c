# Refused reads took most of the time of overloaded partitions

**Found by** [the first run of 30 query nodes with the filters](../measurements/fills-of-many-query-nodes.md#on-74-machines). Nine of 20 partitions counted as stragglers, and a node loaded 11 cells for each answer, where 4 suffice.

**Cause.** The protection against one slow partition refused work last, where it should have refused first.

1. A cell that a straggler refused had already been queued at every other partition. The widest cells, such as counts of followers, failed most often, and were asked of all again by the next read.
2. The other cells of a refused read were still loaded, although most are never read again.
3. A read's second round was refused as readily as its first.

**Fix.** A batch decides all refusals before it queues anything, and drops the cells whose reads have all failed. A later round is exempt from the limit on waiting reads, and has twice the limit of flights.
A straggler whose filter the node has gets no separate calls to its memory, which then only repeated most queries.

**Cost.** Beside a straggler with a backlog, a list that it has in its cache of results is refused like one that needs its store.

**Tests.** `TestRefusedReadCostsOtherPartitionsNothing` had 1,600 queries for 156 answers, and now has two for each. In `TestOverloadedPartitionsWorkForReadsThatAreAnswered`, one slow partition with a capacity of 1,010 reads
answered 842, and five answered 823 without the rule for later rounds. Both now answer 1,009.
