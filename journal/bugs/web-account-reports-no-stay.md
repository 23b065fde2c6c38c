# A view misjudged the revisions of a did:web that had moved

**Found by** an independent, model-run test of the core.

**Symptom.** A `did:web` moved, posted, and returned to its former document. A view that started empty met the revision of that lost post with 200.
And after a complete move, a view that had missed a deletion answered a kept revision with `NotYet` for good.

**Cause.** A `did:web` has no log of its moves, and a host reported only imports. So nothing named the range that an activation without an import skips, or the start of the stay that an import ends.

**Fix.** Every activation of a `did:web` that arrives or returns stores a `lastImport`, with `rev` zero if the account starts empty. The next host takes its `nextRev` as `sourceStart`, if it has imported exactly that host's head.

**A rejected option.** To take a host without a `lastImport` for the account's first one would also cover accounts of earlier releases. But an account can start empty on a later host, and a view would then meet revisions of its earlier life.
So a `did:web` that an earlier release activated without an import keeps the refusal for its next move, and an undoing under that release stays unreported.

**Cost.** One row for each such activation.

**Tests.** `TestUndoneMoveOfAWebAccountReportsTheLostRevisions`, `TestMoveOfAWebAccountReportsTheStartOfItsPreviousStay`.
