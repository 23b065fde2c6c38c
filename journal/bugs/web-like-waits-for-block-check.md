# A like was lost if the user left while the view hung

**Found by** an independent, model-run test of the web client's fixes in Chromium.

**Symptom.** A like, repost or follow was shown as pressed, but was sent only after 2 s. Leaving the client in that time lost it.

**Cause.** The write waited for the [check for a block](web-follow-after-a-block.md).

**Fix.** The write and the check start together, and a block deletes the record again. A shorter timeout would only narrow the loss, and a write in `pagehide` cannot wait for its asynchronous signature.

**Cost.** Across a block, the record exists until the deletion, which can list its collection. It stays if the user leaves before that, as it already did when the view failed.

**Test.** "a like and its undo reach the host while the check for a block hangs" in `test/browser/messages.test.js`.
