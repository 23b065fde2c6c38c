# A view missed the labels of a restored labeler

**Found by** an independent, model-run test, as a lead that was then reproduced on separate processes with a mock labeler.

**Symptom.** A labeler lost its last two events, and issued three takedowns before the view reconnected. The view showed two of those posts, and named the labeler as complete.

**Cause.** Only `FutureCursor` revealed a restore, and a labeler that has passed the cursor sends none.

**Fix.** The node stores a hash of the last label with its cursor. Before it resumes, it subscribes at the cursor minus one, and reads the stream from its start unless
the first event has that label. If that subscription is silent, it is repeated before the next event is applied. The hash omits the signature, which a key rotation may replace.

**What that fix broke.** A labeler that ends at exactly the cursor minus one accepts that subscription, and is silent. The earlier subscription at the cursor had got `FutureCursor`.
An independent, model-run test lost three events and issued two takedowns: the view showed both posts until the next label. A restart did not help, because the probe at the cursor
plus one took `FutureCursor` as proof of the end. Now 1 s of silence before the compared event (5 s in a backfill) leads to a probe at the stored cursor, and `FutureCursor` there restarts the stream.
If the labeler accepts it, the next subscription stays open at the cursor minus one. Resuming at the cursor instead would save the probe, but miss a restored labeler that refuses no cursor.

**Limits.** A cursor of an earlier release has no hash until the next label. A restored labeler that sends no `FutureCursor` is noticed once it passes the cursor.

**Cost.** One short subscription for each resumption. A labeler that removes its newest event costs two more, and is read again once.

**Tests.** `TestRestoredLabelerThatPassesTheCursorIsReadAgain` and `TestRestoredLabelerThatEndsOneEventBeforeTheCursorIsReadAgain`. `TestLabelsFollowTheStreamThroughFaults` now also expects the cursor of that subscription.
