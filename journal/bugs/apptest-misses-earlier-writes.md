# Queries in `apptest` missed earlier writes

Found by an independent, model-run test of the clients and connectors.

## How it showed

A feed with `Rank` lacked the posts of the last second. Any feed could lack a post if a write that changed nothing followed it.

## Cause

Rankings are shared for a second. And the empty revision of an unchanged write replaced the one to wait for.

## Fix

`apptest` ranks each first page anew, and keeps the highest revision.

## Test

`TestEachQueryOfApptestSeesEveryEarlierWrite`.
