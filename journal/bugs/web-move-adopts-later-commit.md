# A did:web move adopted a commit of the former host

**Found by** an independent, model-run test of the recorded limits.

**Symptom.** The former host signed a post after the document had changed. The new host fetched it and signed over it, and views showed it.

**Cause.** A move without a time counted as one that was not published yet. A `did:web` has no time.

**Fix.** Only a move that the new host is about to publish makes the previous host's commits trustworthy. For a `did:web`, any
further commit gives `RepoBehind`.

**Cost.** The owner of a `did:web` imports a last export, or sends `trustPreviousHost`, which here accepts every commit.

**Test.** `TestWebMoveAdoptsNoCommitOfTheFormerHostUnasked`.
