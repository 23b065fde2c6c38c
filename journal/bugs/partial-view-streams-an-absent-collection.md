# A view of selected collections streamed one that it does not store

Found by an independent, model-run test of the clients and connectors.

## How it showed

`subscribeChanges` sent a complete, empty snapshot of such a collection, and Jetstream accepted it too.

## Cause

The streams did not know the view's collections.

## Fix

Their common filter refuses a collection or a prefix that matches no stored one, with 501.

## Test

`TestPartialViewRefusesStreamsOfACollectionThatItDoesNotStore`.
