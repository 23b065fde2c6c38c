# The test of a forged handle failed by chance

**Found by** a run of `test/browser` on a busy machine.

**Symptom.** "provenance fails when the view alters a post" saw "Verified in your browser".

**Cause.** The test forged a handle in the thread only. If the sidebar's suggestions had the author and arrived later, the page showed the
true handle, which is rightly verified. Delaying the suggestions by 400 ms made it fail.

**Fix.** The test empties the suggestions. Its assertions are unchanged, and so is the client.
