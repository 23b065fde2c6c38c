# An app's search covered half of a Chinese or Japanese text

Found by an independent, model-run test of the clients and connectors.

## How it showed

`searchEvents` found only the first 1,024 characters of a description.

## Cause

The limit of 2,048 applied to terms, and such a character has two.

## Fix

An app's index limits the words, and allows twice as many terms.

## Cost

The text indexes of apps are rebuilt once.

## Test

`TestSearchCoversAllWordsOfUnspacedText`.
