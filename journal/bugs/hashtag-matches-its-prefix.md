# `#C++` also counted as `#c`

## Found by

An independent, model-run test of the clients. In search it was a regression of [search-misses.md](search-misses.md).

## How it showed

A post with a facet for `#C++` or `#anti-war` was found by `#c` or `#anti`, and counted for those trends.

## Cause

Hashtags were also taken from the text that a facet covers, by a pattern that ends at any punctuation. The `topics` app had its own
copy of that mistake, and the web client made a facet of the prefix.

## Fix

Text inside a facet is skipped. Outside, and in the web client, a tag includes `+`, a final `#`, and `-` or `.` between letters.
`topics` calls the same function, as `app.ListTags`.

The first pattern let any ASCII word end in `#`, so `#AI#人工智能` was one tag, as an independent, model-run test showed. Only a single letter may now.

## Cost

The indexes of post search and `topics` are rebuilt once, as the upgrade does anyway. `topics` no longer takes `#1` for a tag.

## Tests

`TestHashtagWithPunctuationDoesNotMatchItsPrefix`, `TestTopicDoesNotMatchThePrefixOfAHashtag`; in `test/browser`, "a tag keeps its
inner punctuation".
