# `mumble audit` held the whole feed, and the export twice

**Found by** an independent, model-run test of the limits under stress. An audit of a million records used 2.9 GB.

**Cause.** The audit collected every page, with the JSON of each post, before it compared any. It also buffered the export before indigo copied its blocks.

**Fix.** It compares each page as it arrives, and reads the export as a stream. The blocks, the tree and the paths still take memory in proportion to the repository. The million records were not audited again.

**Cost.** None.

**Test.** `TestAuditHoldsOnePageOfAFeed`.
