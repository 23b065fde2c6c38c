# A missing account on the former host ended a fence

**Found by** an independent, model-run test of the fixes of hosts.

**Symptom.** A `did:web` returned to its first host, wrote there and was deleted, or that host lost its disk. A cached document then made the
second host accept writes on its outdated copy.

**Cause.** [An earlier fix](cached-document-fences-account.md) took `RepoNotFound` for the absence of later commits.

**Fix.** That part is reverted: only a revision ends the fence. A minimum age of the arrival would not exclude either history.

**Cost.** Once the former host has erased its copy, a cached document fences the account until `activateAccount`, as before that fix.

**Test.** `TestMissingAccountOnTheFormerHostKeepsTheFenceOfItsDocument`.
