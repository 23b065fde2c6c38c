# A search omitted a match of an account whose revision it reported

## Found by

An independent, model-run test of recorded requests, without any fault.

## How it showed

In 2% of responses, a page showed an author at a revision and lacked the matching post that this revision had created. In 0.3%, the same
held for the viewer and `Atproto-Repo-Rev`.

## Cause

The [earlier fix](search-and-bookmarks-at-one-revision.md) added the matches written since the search only for the authors in the same
window of candidates. A page also reports the viewer, the authors of later windows, and quoted authors.

## Fix

The viewer's later matches are always added. If a page shows any account whose later match it omitted, it is assembled again with that
match. The two scripts then found no omission in 10,050 and 12,260 responses.

Adding every later match was rejected by reasoning: a popular term would have a new author, and so a miss, after every fill.

## Cost

Each assembly checks every post that was written during the search, not only those of its candidates' authors. That was not measured.

## Tests

`TestSearchHasTheMatchesOfEachAccountWhoseRevisionItReports`.
