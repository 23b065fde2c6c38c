# A query node stayed on the feed of a stalled or removed member

Found by an independent, model-run test of reads and of operations.

## Symptom

No new commit or deletion became visible, and minimum revisions gave 412, while every `/readyz` of the query node was 200.

## Cause

An idle feed ended only if its member could not reach the leader. A removed member, or one whose disk blocked, still could, and
sent heartbeats at its old position.

## Fix

A feed also ends once its member has stayed below an offset that the leader reported, without any event, for 1.5 s. A leader's own
feed ends if it cannot pass a read barrier for that long. A member that lags but advances keeps its readers.

## Cost

None in healthy operation.

## Tests

`TestFeedOfAStalledMemberEnds`.
