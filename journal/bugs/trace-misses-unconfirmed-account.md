# `mumble trace` called a node up to date that refused the account

**Found by** a model-run review of the code.

**Symptom.** A relay that had an account's revision from a disk that may be old, and answered 503 for it, was "up to date". So was a view,
if the account was inactive.

**Cause.** The command made a reader's request only to a view, and only for an active account.

**Fix.** In the other cases it asks the node for the repository's status, and reports a 503.

**Cost.** One more request to each such node.

**Test.** `TestNodeThatHasNotConfirmedAnAccountIsNotUpToDate`.
