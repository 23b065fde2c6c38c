# A feed showed a refused reply as a parent

Found by an independent, model-run test of reads.

## Symptom

The feed item of an allowed reply had the full view of its refused parent.

## Cause

Feeds applied blocks to the parent and the root, but not the gate.

## Fix

Both pass `HideIfRefused`. The parent reuses the gate that its reply has found.

## Cost

One lookup for a parent that is itself a reply.

## Tests

`TestEveryRouteAppliesEveryVisibilityRule/threadgate`
