# A topic's word with punctuation never matched

## Found by

An independent, model-run test of the built-in apps.

## How it showed

`--app topics:word=covid-19` started without an error, and its feed stayed empty. So did `node.js`, `c++`, `don't` and `machine learning`.
A Japanese word matched only between spaces or punctuation.

## Cause

The text was split into runs of letters and digits, and each run was compared with the whole option.

## Fix

The option is searched in the text, and matches unless it is a part of a longer word. Scripts without spaces match by substring, as in a search.

## Cost

The index of a `topics` app with a `word` is rebuilt once, as after [a change of the apps](../../docs/views.md#change-the-apps).

## Tests

`TestTopicMatchesWordsWithPunctuationOrWithoutSpaces`
