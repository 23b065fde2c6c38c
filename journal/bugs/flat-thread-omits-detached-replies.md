# getPostThreadV2 omitted replies to a deleted reply

**Found by** an independent, model-run test of queries.

**Symptom.** Of 30 replies to a deleted reply, 20 were on no page.

**Cause.** `branchingFactor` applied to them, although a not-found item has no `moreReplies` and cannot be an anchor.

**Fix.** It no longer does. The length of the scan and the size of a response still bound a page.

**Cost.** Such a page is longer.

**Test.** `TestFlatThreadListsEveryReplyToADeletedReply`.
