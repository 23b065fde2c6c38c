# The host's pages accepted a password of one character

**Found by:** an independent, model-run test of the web client.

**Symptom:** A reset to `x` succeeded, although the web client's sign-up demands 8 characters.

**Cause:** Only the web client's form had the rule.

**Fix:** The host's sign-up, reset and change forms have it too, and the host checks it. The API keeps its range of 1 to 256, so that an account can
move here with the password that it has.

**Cost:** None.

**Test:** `TestAccountPageRefusesAShortPasswordAndNamesRetryAfter`.
