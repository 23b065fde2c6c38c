# Jetstream deleted an account that returned

**Found by** an independent, model-run test of identities.

**Symptom.** A host started once on an empty volume, and then on its own again. Jetstream announced its accounts as deleted, then as
active, and never repeated their records. A client that obeyed the deletion had lost them.

**Cause.** An account that a Mumble host does not have gets the status "deleted", but the view keeps its records, so their return was no change.

**Fix.** When such an account leaves that status, the job that repeats the writes of inactive accounts repeats all of its records. Its
progress is a key of the checkpoint, so it survives a split or move.

**Rejected.** Another status for a lost account: a real deletion looks the same until its records are erased.

**Cost.** Format 4. The feed gets every record of such an account once more.

**Test.** `TestRecordsOfAnAccountThatCountedAsDeletedAreRepeated`.
