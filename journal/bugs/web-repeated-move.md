# A repeated move offered to create an unrelated account

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** The new host asked for a password without a reason, and "Create an account" created a second, public account.

**Cause.** For an existing copy, the client requested a plain sign-in, so the host did not know of the move.

**Fix.** The client always sends the move's service token. The host then explains which password it needs, and has no link to a sign-up.

**Cost.** One more request to the old host.

**Test.** "a repeated move explains its password, offers no other account, and leaves only a copy" in `test/browser/moves.test.js`.
