# A view missed the labels of a restored labeler

**Found by** an independent, model-run test, as a lead that was then reproduced on separate processes with a mock labeler.

**Symptom.** A labeler lost its last two events, and issued three takedowns before the view reconnected. The view showed two of those posts, and named the labeler as complete.

**Cause.** Only `FutureCursor` revealed a restore, and a labeler that has passed the cursor sends none.

**Fix.** The node stores a hash of the last label with its cursor. Before it resumes, it subscribes at the cursor minus one, and reads the stream from its start unless
the first event has that label. If that subscription is silent, it is repeated before the next event is applied. The hash omits the signature, which a key rotation may replace.

**Limits.** A cursor of an earlier release has no hash until the next label. A restored labeler that sends no `FutureCursor` is noticed once it passes the cursor.

**Cost.** One short subscription for each resumption. A labeler that removes its newest event is read again once.

**Tests.** `TestRestoredLabelerThatPassesTheCursorIsReadAgain`. `TestLabelsFollowTheStreamThroughFaults` now also expects the cursor of that subscription.
