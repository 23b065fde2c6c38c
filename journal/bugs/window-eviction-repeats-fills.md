# A deep read of a changing list needed a fill for each cached window

**Found by** a model-run test of [undone-reposts-starve-a-timeline.md](undone-reposts-starve-a-timeline.md) on separate processes.

**Symptom.** With 70 ms to the indexer and an author that replaced 100 reposts a second, reads took 0.7 s, and after 15 s one took over 6 s.

**Cause.** A growing head is split into windows, which deletions leave empty. At the limit of 128, each new window dropped the oldest. The fill
of that gap added a window, and so dropped the one before the gap.

**Fix.** A full list drops its oldest 32 windows at once. All 28 reads of the same case then took 0.7 s.

**Cost.** A list that is paged beyond 128 windows keeps as few as 97.

**Test.** `TestDeepReadOfAListThatSplitsDuringEveryFillNeedsFewFills` needed 70 fills without the fix.
