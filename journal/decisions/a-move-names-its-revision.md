# A move names the revision that it kept

**Problem.** A minimum revision is compared by number, so the view must know which lower revisions a move has lost. A Mumble host
[reports its last import](../bugs/view-guesses-what-a-move-lost.md). For an earlier move, or a standard host, the view guessed: it accepted a lost write that it had never seen,
and refused a kept one that looked like a loss.

**Design.** Only the mover knows what it copied, and only the directory has every move. `mumble account migrate` puts the copied revision into the operation, as a
service entry. The mirror keeps each identity's last 16 moves, with their times, in its stored record and not in its cache. The revisions from the kept one to the move's time are lost.
A move without evidence loses what the view cannot confirm: everything after the head that it had, or everything if it had none.

| Option | Why not |
|---|---|
| Reports that pass from host to host | They end at a standard host, or at one that is gone. |
| Fetch the audit log when a read needs it | It puts a request to the directory into a shared barrier. The mirror has already seen every operation. |
| An epoch in `Mumble-Min-Rev` | Existing clients send none. |
| Delete `lastImport` and the inference from records | A complete move by a standard tool would then refuse every earlier revision, also in a view that saw all of it. |
| Name a revision when the old host signs the operation | That happens before the last copy, so kept writes would be refused. Such an operation names none. |

**A wrong guess.** I expected one operation for each move. A recovery has two, and the first, which installs an interim key, changes the host. It counted as a
move without evidence, and a new view refused every earlier revision. It now names the backup's revision too.

**Restores.** A restored host signs an unchanged tree above what it has lost. The signed link of such a commit shows the skipped range at once. The view also asks the host for its list, which covers a loss found later.

**What remains.** After another tool's move to a standard host, kept revisions that the view cannot confirm are refused. The same holds for writes that are copied after the operation.
The bounds are times, and are as good as the clocks.

**A new host whose clock is over 5 minutes behind** signed below the imported revision, which then got `NotYet` until a later write. I thought that it could not sign above it, because the old host may be the wrong one, and consumers
reject a revision from the future. But [the directory's clock decides that](../bugs/imported-revision-is-lowered.md). Signing an empty commit once its clock has passed that revision is worse, by reading: views take the range that an empty commit skips for lost, and would refuse the kept revision for good.

**Moves that an earlier release merged.** Its mirror stored no moves, but it did store the former hosts and the time of the last operation. A record with another former host
now counts as one move without evidence at that time, which is no earlier than any real one.

**Three cases have no fix.** In each, two histories give the view the same inputs, and the revision R is lost in one and kept in the other.

| Case | R is lost | R is kept | What refusing R would cost |
|---|---|---|---|
| A `did:web` moved unseen | Write R, move from an older backup, write | Write R, delete its record, write | A document has no history, so every revision below the first head that a view sees of any `did:web` would get 412 for good. That includes a new account's first write. |
| The former host accepted R after the move | The old host signs R, then the new one signs a higher head | The new host signs both | A standard host serves only its head, so every revision that a lagging view skips after a move would get 412 for good. A view that saw every commit could tell, if it stored every revision. But a minimum revision need not be that of a commit, and the former host can go on for any time. |
| An earlier release applied the move | As in the first row | The move was complete | The operation names no revision, and the view has discarded its head of that time. The upgrade would turn 200 into 412 for every earlier revision of every account that ever moved. |

**Cost.** About 90 bytes in a move's operation and in the DID document, and one local read for the first head of an account that has had another epoch.

**Tests.** `TestMovesThatTheViewMissedLoseExactlyTheWritesAfterEachBackup`, `TestRevisionBeforeAMoveIsLostWithoutEvidence`, `TestViewsLearnTheRevisionsThatARestoreHasLost`,
`TestRecordOfAReleaseWithoutMovesHasOneIfItsHostChanged`, `TestRevisionThatLeavesNoEvidenceOfItsLossIsComparedByNumber`.
