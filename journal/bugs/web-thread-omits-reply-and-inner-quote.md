# A thread omitted a new deep reply, and a quote its inner post

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** A reply to a third-level reply was not shown after posting. A quote of a quote had no sign of the inner post.

**Cause.** The thread has a fixed depth, and an excerpt rendered only media.

**Fix.** A thread adds the replies that this tab has posted. An excerpt renders its quote, or a link where the view's response ends.

**Cost.** One read for each shown post that lacks such a reply.

**Test.** "replies beyond the depth of a thread are shown to their author", "a quote shows the post that it quotes, or a link to it" in `test/browser/navigation.test.js`.
