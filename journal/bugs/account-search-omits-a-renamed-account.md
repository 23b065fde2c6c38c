# A search omitted an account that was renamed during it

Found by an independent, model-run test of the clients and connectors.

## How it showed

`searchActors?q=zebra` sometimes found nothing while an account alternated between "zebra" and "azebras".

## Cause

The tiers are searched one after another, and only searches of posts took the later changes into account. Those of feed generators, starter packs, trends and suggestions did not either.

## Fix

Every tier must supply `emitCandidates`. That of accounts emits one whose new name or handle has a token of the query.

## Test

`TestSearchOfNamesFindsWhatChangesBetweenItsQueries`.
