# `posts_and_author_threads` kept replies to a deleted root

Found by an independent, model-run test of clients.

## Symptom

They stayed, while replies below any other deleted ancestor left.

## Cause

The walk ended at the link to the root, without resolving it.

## Fix

It resolves the root too.

## Cost

None, because the item's view needs the root.

## Tests

`TestOwnThreadsOmitRepliesToADeletedRoot`
