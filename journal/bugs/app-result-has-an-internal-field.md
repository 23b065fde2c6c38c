# An app's result had the field `omitMutedFrom`

Found by an independent, model-run test of the clients and connectors.

## How it showed

Every signed-in client received it.

## Cause

The view adds it for the viewer's host, which did not remove it.

## Fix

A host removes it. One that has no mutes to apply forwards the response unread, and asks the view to omit it. It stays the default, because a host of an earlier release would otherwise stop applying mutes. So a client that reads a view directly with a service token still gets it.

## Test

`TestResultOfAQueryHasNoInternalField`.
