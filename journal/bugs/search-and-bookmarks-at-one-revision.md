# A search or a page of bookmarks mixed revisions

Found by an earlier entry of this journal, and reproduced by an independent, model-run test of reads.

## Symptom

A search reported a revision and omitted its only match. `getBookmarks` had two revisions of one repository, and failed for good
if a batch had only a withheld author.

## Cause

A search took its candidates from one state and checked them against a later one. The host joined several reads of 25 posts.

## Fix

A search adds the matching records that the reported repositories and those of its candidates have written since. The host reads a
page in one request, with the extension `moreKeys` of `getPosts` and `getProfiles`, which also omits withheld accounts.

The first version added each later match in every assembly, and an independent, model-run test made it time out with 200 matching posts a second.
A search now [pins](late-items.md) its authors (`TestSearchWhoseAuthorWritesAMatchDuringEveryFillIsServed`).

## Cost

Another service ignores the extension, and is still read in batches.

## Tests

`TestSearchHasTheMatchesOfTheRevisionThatItReports`, `TestExtendedBatchCoversEveryKeyAndOmitsWithheldAccounts`,
`TestPageOfViewsTakesOneRequestIfTheServiceCoversIt`.
