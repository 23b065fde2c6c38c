# The thread of a deep reply took one fill for each ancestor

Found by an independent, model-run test of the fixes of reads. No release had it.

## How it showed

With 12 ms between a query node and its indexer, the first `getPostThread` of the last of 900 chained replies failed with 503 after 10 s, even with `parentHeight=1` and no gate. Release 2ed7ce04 answered in 0.04 s.

## Cause

Since [the fix for false roots](false-root-of-a-parent-lifts-a-threadgate.md), a thread follows the parents to the top. Each parent is known only from its child, so each took a round trip.

## Fix

From the ninth ancestor on, a missed parent also requests the older nested replies of the named root. Their entries name their parents, so one fill loads up to 100 ancestors. The list is only a hint, and the gate is found as before.
The same read takes 0.29 s. A lower limit on the search would have been simpler, but lets a shorter chain of false roots lift a gate.

The first fix expected the list in the order of the chain. An independent, model-run test of it gave one of two participants a clock that was 2 minutes slow: a chain of 600 took 4.3 s, and one of 990 failed with 503 at 24 ms.
Equal times had the same effect. The entries are now looked up by URI, and the chain of 600 takes 0.28 s.

## Cost

None for a warm read, or for one with up to eight ancestors. A chain still takes one fill for each ancestor if about 100 other replies of its thread lie between each two, if its replies name different roots, or if each is dated before its parent.

## Test

`TestRootOfADeepReplyIsFoundInFewFills`, `TestSlowClockOfAParticipantAddsFewFills`
