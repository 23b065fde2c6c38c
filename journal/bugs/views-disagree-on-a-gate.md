# Two views at the same revisions disagreed on a gate

**Found by** an independent, model-run check of a recorded history.

**Symptom.** A view that followed the stream showed a reply which a later or rebuilt view refused. The reply came from a clock that was ahead, or had been
edited with a new `createdAt`, or the gate had been updated to an earlier one.

**Cause.** Gates compared sort times. Those are the earlier of `createdAt` and the arrival of the first version that a view received.

**Fix.** Threadgates and postgates use the current `createdAt` of all three records, as documented. Without a valid one, they use the time of the record key.

**Rejected.** Judging a reply only by its key needs no record, but would spare one that is written after the gate under an earlier key.

**Cost.** A reply or quote that the rules do not allow, and whose key is older than the gate, is read as a record: up to 100 for one `replyCount`.
Every view now refuses the replies of the symptom.

**Tests.** `TestThreadgateDoesNotDependOnSortTimes`, and `TestFeedCountsTheSparedRepliesOfManyGatedPosts` for those reads.
