# A large import never completed, and made other accounts' changes fail

**Found by** an independent, model-run test of durability.

**Symptom.** With a healthy archive that takes 2 MiB/s, `importRepo` of 26 MB got 503 at every attempt. Meanwhile 9 of 12 `putPreferences` of another account got 503 too.

**Cause.** Staged rows entered the log at the speed of the disk. The command that publishes them, and any other change, then had 5 s for the upload of that whole backlog.

**Fix.** All imports of a host together keep at most one command of 768 KiB ahead of the archive. An import during an outage now fails at its first command, instead of
filling the log. A recovery from a view's export is exempt, because it must work during an outage.

**Cost.** A host imports at most 768 KiB per upload: by calculation, 15 MB/s with a store that needs 50 ms.

**Test.** `TestImportDoesNotOutrunTheArchive`. Without the fix its largest segment has 6.0 MB.
