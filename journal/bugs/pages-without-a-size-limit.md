# Three endpoints lacked the size limit of a page

Found by an independent, model-run test of reads.

## Symptom

`getPostThreadV2`, `searchPosts` and `getGroupedNotifications` returned 6 to 12 MB, and one thread took over 500 MB to assemble.
Likes of 900 KB made `trending` evict its own data.

## Cause

They select their items before they append them. The ranking loaded each sampled record.

## Fix

A search stops at the limit. The other two stop, and start again with half the items. `trending` keeps the subject of a record
above 1 KiB in its index.

## Cost

An oversized page is assembled up to eight times.

## Tests

`TestPagesOfLargePostsEndAtTheSizeLimit`, `TestTrendingLoadsNoLargeLike`.
