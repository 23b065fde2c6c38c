# A restore gave up an arrival whose commits a relay still had

**Found by** an independent, model-run check of a record of requests.

**Symptom.** An account returned to a host, which was lost a second later, before a relay had copied its export. The restore hid it as
`desynchronized`, although the relay's stream had every commit.

**Cause.** A recovery accepted only commits that this host had signed, and the previous host's lay between.

**Fix.** It also accepts a commit that one of its own names in `prev`, directly or not. That takes one more pass over the stream. It
does not publish those commits.

**Rejected.** Accepting any key that the identity has named would let a former host and a relay add records that were never moved.

**Left.** A standard host's commits have no `prev`, so such an arrival still needs the export.

**Cost.** About 150 bytes for each commit that follows a gap, for up to a million.

**Test.** `TestRestoreRecoversAnArrivalFromTheCommitsOfItsPreviousHost`.
