# The advice for a move's lost session did not help

**Found by** an independent, model-run test of restores.

**Symptom.** An account was returning to a former host, which was restored just after the command had signed in there. Each further run failed
with `ExpiredToken`, also after the advised `mumble account login HANDLE`.

**Cause.** That command signs in at the host which the directory names, and the lost session was the other host's.

**Fix.** The error also names `mumble account login DID --host NEW_HOST`, after which the move continues.

**Test.** `TestAdviceForAnEndedSessionNamesTheNewHost`.
