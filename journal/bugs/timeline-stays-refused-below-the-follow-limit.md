# A timeline stayed refused after the follows fell below the limit

Found by an independent, model-run stress test.

## How it showed

An account exceeded 1,000,000 follows and deleted 200. `getTimeline` gave 400 until the view restarted.

## Cause

A set that has overflowed ignores changes, and nothing loaded it again.

## Fix

The account's count of follows decides. Within the limit, an overflowed set is loaded again. A set holds a tenth more than the limit, because a fill starts from a slightly earlier state.

## Test

`TestTimelineReturnsOnceFollowsAreWithinTheLimit`.
