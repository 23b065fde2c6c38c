# An app's query listed an unknown account as empty

Found by an independent, model-run test of the clients and connectors.

## How it showed

`getEvents?actor=DID` gave 200 with no events for an account that the view had not fetched. An empty page never had `Mumble-Repo-Rev`.

## Cause

Neither `ResolveActor` nor a list whose key is a DID looked at that account.

## Fix

Both report its revision, and a query gives 503 if it is unknown. A feed, a count or a merge of several lists is marked instead.

## Test

`TestListOfOneAccountReportsItsRevisionOrIsRefused`.
