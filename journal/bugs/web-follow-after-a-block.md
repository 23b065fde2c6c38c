# A blocked account followed from a page that was older than the block

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** The follow was written, and counted once the block was deleted. Likes, reposts, replies and quotes did the same.

**Cause.** Only the rendering of the page looked at `blockedBy`.

**Fix.** The client asks the view before each such write. A repository belongs to its owner, so other clients can still write these records, and so does this one if the view fails or takes over 2 s. A follow, like or repost is now [written at once and undone](web-like-waits-for-block-check.md).

**Cost.** One read before each such write. The button still changes at once.

**Test.** "a page from before a block allows no follow, like or reply" in `test/browser/messages.test.js`.
