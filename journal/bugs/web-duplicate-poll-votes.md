# A lagging view made the browser vote twice

**Found by** following a lead of an independent, model-run test of the clients.

**Symptom.** A saved vote was not shown, so the next click saved another. A withdrawal deleted only one of them.

**Cause.** The button took its state only from the view.

**Fix.** As with likes, the user's own change is shown until the view has it. A withdrawal deletes every vote for that option that the host
lists.

**Cost.** A withdrawal lists the account's votes.

**Test.** In `test/browser`: "a vote is withdrawn with its duplicates, although the view lags".
