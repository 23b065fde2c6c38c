# An empty relay omitted a commit of a host whose clock was behind

**Found by** the author of [the watermarks](empty-relay-omits-overtaken-commit.md), by reading, and reproduced by an independent, model-run test of the latest fixes.

**Symptom.** A host's clock was 30 s behind. Its stream lost a commit with `OutdatedCursor`, and delivered a later one of another account. The relay then lost its disk, and never published the first.

**Cause.** The watermark took the relay's time of the last audit for a revision of the host.

**Fix.** It subtracts the age at which the host's last commit arrived, which bounds the difference of the clocks.

**Cost.** An empty relay can repeat that much more of a host whose stream has lost an event or had one rejected.

**Still open.** A commit that appears below the watermark is omitted: after the host's clock has stepped back, or if the host reorders commits by over a second. A number for each host cannot show that.
A fix needs the published revision of every account in the archive, or must repeat everything. Neither was tried.

**Tests.** `TestAuditCoversNoLaterRevisionOfAHostWhoseClockIsBehind`, `TestKnownIssueEmptyRelayOmitsACommitBelowItsHostsWatermark`.
