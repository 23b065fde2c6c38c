# A search omitted a withheld account without a mark

Found by an independent, model-run test of a view's queries.

## How it showed

For the first 2 s of a move, `searchPosts` answered 200 without the account's posts and without `Mumble-Incomplete`, and its cursor passed them.

## Cause

A window kept only its matches between assemblies. The mark belonged to the assembly that had rejected the others, and was reset with it. The same shortcut kept a rejection after the viewer had lifted a block.

## Fix

Results come only from an assembly that has evaluated every window itself. See [the decision](../decisions/search-windows.md).

## Test

`TestSearchKeepsTheMarkOfAnEarlierWindow`, `TestSearchHasAllMatchesOfItsLastSnapshot`, and `TestEveryRouteIsMarkedOrRefusedIfAnUnknownAccountChangesIt`, which enumerates the routes.
