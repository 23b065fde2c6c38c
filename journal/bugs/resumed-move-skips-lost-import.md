# A resumed move never imported again after the new host's restore

**Found by** an independent, model-run check of a record of requests.

**Symptom.** A move back to a former host was interrupted, and that host was restored from before the import. Every further run failed
with `AccountMigrated`, while the old host refused writes.

**Cause.** The command trusted its own record of the import, unless the account had vanished altogether.

**Fix.** It asks a Mumble host, and imports again if that has an older head, lacks commits, or has never had an import.

**Rejected.** Importing whenever the heads differ would replace commits that the new host has fetched with an older backup.

**Cost.** One request for each repeated copy.

**Test.** `TestResumedReturnImportsAgainIfTheNewHostHasLostTheImport`.
