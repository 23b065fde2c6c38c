# A parent that named a false root lifted the threadgate for its replies

Found by an independent, model-run test of reads.

## Symptom

Below an allowed reply that named another root, refused replies were listed, counted and notified.

## Cause

The gate came from the root that the parent names.

## Fix

`hydrate/thread.go` finds the root through the parents. A thread follows them to the top, and gives that one gate to every post of the
response. Other reads stop at once if a post and its parent name the same root, and otherwise follow them too. [The
decision](../decisions/one-visibility-decision.md) says what that leaves open.

## Cost

A reply's count and viewer state need its parent in the cache.

## Tests

`TestFalseRootsOfAncestorsLiftNoThreadgate`
