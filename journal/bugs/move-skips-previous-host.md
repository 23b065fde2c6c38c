# A move with the standard methods skipped the last commits

**Found by** an independent, model-run test of clients. The journal had two of the cases.

**Symptom.** `submitPlcOperation` and `activateAccount` succeeded without acknowledged commits: after a key rotation on the old
host, after a second operation, while the old host restarted, and from a deactivated reference PDS. Fetched commits lacked their blobs.

**Cause.** The new host took the previous host and key from its last poll, and looked for them in only two operations. It read
silence and a hidden repository as consent to go on.

**Fix.** The previous host and key come from the identity's history, however many operations follow. Silence gives
`UpstreamFailure`. The revision of a hidden repository comes from `listRepos`. Missing blobs are copied after the commits. A host
that cannot be fenced is asked again at the activation. Only `skipPreviousHost` goes on without an answer.

**Rejected.** Waiting a fixed time for a silent host would only move the loss to longer outages.

**Mistake.** At first any blob that the old host did not deliver failed the move, so an inactive account with one lost blob could
never leave. A model-run test of the fix found that (`TestBlobThatTheOldHostHidesDoesNotStopAMove`).

**Cost.** A move away from a host that is gone needs `skipPreviousHost`, which `mumble account migrate` sends and standard tools do
not. Writes stay stopped while the missing blobs are copied. A blob that the old host hides, or fails three times to deliver intact, is still left out, and stays in
`listMissingBlobs`.

**Tests.** `TestMoveAfterAKeyRotationKeepsTheLastCommitsAndBlobs`, `TestSecondOperationDoesNotSkipThePreviousHost`,
`TestOwnMoveWaitsForASilentPreviousHost`, `TestMoveFromADeactivatedStandardHostComparesItsListing`.
