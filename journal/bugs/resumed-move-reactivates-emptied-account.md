# A move took an emptied account for a new one

**Found by** a model's reading of the [earlier fix](resumed-move-overwrites-used-account.md), and confirmed with two hosts in a test.

**Symptom.** A move was killed after the activation. The owner deleted every record on the new host and deactivated the account. The
next `account migrate` made it public again. Likewise, `--from-backup` replaced a former host's newer copy without asking if
that had no records, which brought deleted records back.

**Cause.** Any repository without records counted as a new account's, because that one's empty commit can have any revision.

**Fix.** An empty repository counts as a copy if its commit has a `prev`, as all but the first on a Mumble host do. For a standard host,
the move stores the revision from before its first import, and a higher one counts. The empty commit with which an
import clears a standard host never counts, and neither does a head that a restore left incomplete.

**Rejected.** Comparing only with the imported revision would finish a move with an empty account after the new host's restore.

A standard host's empty copy from an earlier stay was first thought to be indistinguishable from a new account. But its key is in
the identity's history, and a new account's is not published before the first import.

**Cost.** One request before the first import into a standard host, and one export of an empty repository.

**Tests.** `TestResumedMoveLeavesAnAccountThatItsOwnerHasEmptied`, `TestRecoveryDoesNotOverwriteANewerCopyThatIsEmpty`,
`TestRecoveryDoesNotOverwriteAStandardHostsNewerCopyThatIsEmpty`, `TestEmptyCommitOfAnInterruptedImportIsNotTakenForTheOwners`.
