# A restored host could not take a commit from a view that hid the account

**Found by** an independent, model-run test of the operator's tools, by reading; reproduced in a Go test.

**Symptom.** A host was restored from a backup, and only its view had an account's last commit. If the view had taken down that account or one of its records, or if the account had been deactivated after the backup,
the host fenced the account and gave the commit up.

**Cause.** The view applied its rules for the public to the host's request for the export.

**Fix.** The host always sends a token that the account's key has signed. For that token the view exports whatever it has under the signed root, unless the account is deleted or has moved.
`getHeads` has the signed commit unless the host itself has hidden the account; without one, a host that knows its state to be old still asks for the export, and verifies that.

**Cost.** One signature for each export. An account's owner can get their own taken-down records from a view, as from their host.

**Test.** `TestRestoreTakesACommitThatTheViewHides`.
