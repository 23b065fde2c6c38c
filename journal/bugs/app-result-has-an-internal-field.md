# An app's result had the field `omitMutedFrom`

Found by an independent, model-run test of the clients and connectors.

## How it showed

Every signed-in client received it.

## Cause

The view adds it for the viewer's host, which did not remove it.

## Fix

A host removes it. One that has no mutes to apply forwards the response unread, and asks the view to omit it. One that has mutes asks for it.
A host of 2ed7ce04 sends neither parameter, and would stop applying mutes without the field, so the view recognizes it by its `User-Agent`. The first fix left the field as the default, and a client that read a view directly still got it.

## Test

`TestResultOfAQueryHasNoInternalField`, `TestOnlyAMumbleHostGetsTheFieldForItsMutes`.
