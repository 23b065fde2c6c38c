# The advised `--from-backup` lost the writes of a healthy old host

## Found by

An independent, model-run check of recorded histories.

## How it showed

The new host lost the account during a move. The error advised `--from-backup` with the move's download, which dropped a post and
a delete that the old host had acknowledged since.

## Cause

A migration could not create the account a second time, so a recovery was the only way on.

## Fix

While the directory names the old host, each step checks that the new one still has the account, and otherwise creates it again
and copies everything. The signed move is kept, so an abort still cancels it. An operation that names the lost key is signed
again. The advice now offers `--from-backup` only for an old host that is gone, and every recovery prints the revision beyond
which writes are lost.

## Attempts and wrong guesses

Going back to the step `create` was the first idea. An abort in that step cancels nothing, so the signed move would have stayed
publishable.

## Cost

One request for each step before the move is published.

## Tests

`TestMigrationCreatesALostAccountAgain`.
