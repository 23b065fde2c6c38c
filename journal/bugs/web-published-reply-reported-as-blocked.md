# A published reply was reported as blocked

**Found by** an independent, model-run test of the web client's fixes in Chromium.

**Symptom.** The answer to a reply was lost, and the author of its parent then blocked the user. Post said "This account has blocked you", although the reply was published.

**Cause.** The check for a block came before the check for an earlier attempt.

**Fix.** After a block, the client asks the host for the posts of the unconfirmed attempts, and refuses only if there is none.

**Cost.** One read for each unconfirmed version of the draft, only after a block.

**Test.** "a reply that is repeated after a block is refused only if it is not published" in `test/browser/messages.test.js`.
