# An author's replies to their own post ignored the size limit of a page

Found by an independent, model-run reading of the code of threads, and reproduced in a test.

## Symptom

With 150 large replies of the author behind newer ones, `getPostThread` returned 9 MB.

## Cause

Those replies are appended after the page's others, in a loop without the check of its size.

## Fix

The loop ends at a full page, and the cursor then leaves the rest to later pages. It costs nothing.

## Tests

`TestLargeContinuationsRespectTheSizeOfAPage`
