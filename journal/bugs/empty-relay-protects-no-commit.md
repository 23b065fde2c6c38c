# A relay that had started empty could not restore a host

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A relay was emptied after a host's backup, and reported no `pendingGaps`. The restored host recovered none of an account's commits,
not even those in the relay's stream, and lost the whole repository of a later sign-up.

**Cause.** A head that the first listing adopted without its commits did not count as a gap, so no export connected the backup to the stream.

**Fix.** It counts if it is younger than `--retention-age`, since a relay that had always run would have its commits. These exports follow the
host's seals and its other gaps, which wait for at most 16 of them.

**Mistake.** The same test then lost the accounts that wrote during the relay's start, because their first change was a streamed commit. A first
commit that has a predecessor now counts too.

**Rejected.** Copying a repository only at its next commit would leave out the accounts that were written just before the relay's start.

**Cost.** An empty relay downloads each recently written repository of a Mumble host once, with one request to a host at a time. If they exceed a quarter of
`--retention-bytes`, the first copies expire early; a new backup of each host covers that.

**Tests.** `TestEmptyRelayCopiesAnAccountThatWritesDuringItsStart`, `TestRestoreRecoversFromARelayThatStartedEmptyAfterTheBackup`.
