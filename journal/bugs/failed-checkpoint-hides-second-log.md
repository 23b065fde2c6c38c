# A failed checkpoint request hid a directory's second log

**Found by** a model-run reading of the code, and then shown on real processes.

**Symptom.** A directory started on an empty disk, and its proxy answered `/checkpoint` with 502. A host with accounts acknowledged a sign-up in that
[second log](directory-without-key-starts-second-log.md).

**Cause.** Every error counted as the answer of a standard directory, which has no checkpoints.

**Fix.** Only a 501, or a 4xx other than 429, counts so, and only if the host has stored no key. After any other error, the host resolves its first identities, as for a changed key.

**Cost.** A sign-up then takes one more request to a healthy directory, and fails if that does too.

**Test.** `TestSecondLogIsDetectedWithoutACheckpoint`.
