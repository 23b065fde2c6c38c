# No command destroys the last copy

**Problem.** Six scripts and four readings showed one mistake: a command took "has a higher revision" or "has ended" for "contains".
A restore and a recovery sign older content at a higher revision, and blobs and preferences have no revision at all.

**Rule.** A copy is replaced or deleted only if nothing shows that its successor lacks it. `Backup.IsLackedBy` decides that for repositories, from the revisions, the host's lost ranges and the directory's kept revisions.
`workingcopies.go` has every deletion. A file that the user has named is refused, and a copy that a move owns is set aside, so that the move can go on.

| Option | Why not |
|---|---|
| Keep the old file whenever a record is gone | Every deleted post would stay on the disk, and the copies would grow without a bound. |
| Keep one previous generation | The second run of a timer destroys it. |
| Follow the signed links back to the stored commit | A host keeps them for a limited time, and a standard host has none. |
| Set a backup aside and continue, with status 0 | Nobody reads the output of a timer, and the owner should learn of the loss while the other copies exist. |
| Compare the time of a move with the stored revision | The clocks are those of two operators. The key that signed the stored commit shows its epoch without a clock. |

Preferences are kept if the list loses an item across a restore or a move, or loses a whole type between two backups. A session that cannot read the birth date [keeps the stored one](../bugs/app-password-backup-drops-birth-date.md).

**What remains.** A standard host does not report its restores. The web client's move has no storage, so it [refuses a return](../bugs/return-replaces-writes-of-the-earlier-stay.md) that would replace lost writes.
A blob that no record refers to is not moved: no method lists it, the host would expire it, and a write that names it gets `BlobNotFound`.
