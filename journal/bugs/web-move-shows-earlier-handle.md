# The last step of a move showed another handle than it published

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** After a change of the handle during a move, the page showed the earlier one.

**Cause.** The change was copied only at the signature, and the page read the new host's state once.

**Fix.** The copy step also copies the handle. The last step shows a pending change, reads it again whenever its window gets the focus, and says that a later change applies too. A change that arrives after that read is still published, as the page says.

**Cost.** A few requests for each return to the window.

**Test.** "the last step of a move shows the handle that it publishes" in `test/browser/moves.test.js`.
