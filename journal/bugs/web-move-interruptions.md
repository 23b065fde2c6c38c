# An interrupted move had no explanation

**Found by** an independent, model-run test of the web client in Chromium. A model that wrote the expected failures noticed the lost signature.

**Symptom.** A truncated copy gave "URL refused this". After a lost response of `signPlcOperation`, the next attempt said only that the code had been used, while the account refused writes.

**Cause.** The page showed the server's error without the state of the move.

**Fix.** A server's error now says that the step can be repeated. After a failed request for the signature, the client asks the host whether it has signed, and then says that a new code finishes the move.

**Cost.** None.

**Test.** "a move explains a truncated copy and a lost signature, and is then completed" in `test/browser/moves.test.js`.
