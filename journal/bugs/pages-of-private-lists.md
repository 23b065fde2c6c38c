# Pages of bookmarks and mutes ignored revisions, or called a post deleted

## Found by

A model-run reading of the code, and, for the last symptom, an independent, model-run test of recorded requests.

## How it showed

1. An empty `getBookmarks`, `getMutes` or `getListMutes` succeeded at any minimum revision, and reported none.
2. A page above 4 MiB was joined from several responses of the view, which can have different revisions.
3. While its author was unconfirmed, a bookmarked post was a `notFoundPost`.

## Cause

The host asked the view only for the items that it had, asked again for those that did not fit, and took every omitted post for a deleted one.

## Fix

For an empty list with a minimum revision or position, the host asks for the viewer's profile. A page ends, with a cursor, where the view's
response ends. The view names the posts that it cannot judge in `unknownKeys`, and the host omits their bookmarks. `Mumble-Incomplete` alone
would not do, because a quote sets it too.

## Cost

One read for such an empty page. The bookmark of an account that stays withheld is not listed, although `deleteBookmark` removes it.

## Tests

`TestEmptyPrivateListHonorsAMinimumRevision`, `TestPageOfPrivateListEndsWithTheResponseOfTheView`,
`TestBookmarkOfAnUnknownAccountHasNoPlaceholder`, `TestExtendedBatchNamesThePostsOfUnknownAccounts`.
