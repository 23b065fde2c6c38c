# A page behind many hidden items timed out

**Found by** an independent, model-run check of a record of requests.

**Symptom.** On an idle view, a timeline whose next 1,900 items were hidden used 10 s of processor time and gave 503, if their author had 300 list blocks.

**Cause.** Each fill advanced by only one page's length, and each assembly scanned the author's list blocks again for every item.

**Fix.** An assembly that will be repeated reads up to 200 items ahead once it has passed a page's length of hidden ones, and it scans the list blocks once for each pair of
accounts. The same read takes 0.1 s.

**Cost.** Such a page can load up to 200 items that it does not show.

**Test.** `TestSmallPageBehindManyHiddenItemsNeedsFewFills`.
