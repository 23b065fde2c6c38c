# A mirror behind a congested link reported no staleness

**Found by** an independent, model-run test of recent fixes.

**Symptom.** A mirror was 30 s behind, and `sync_staleness_seconds` was 1 microsecond.

**Cause.** The handshake of each probe exceeded its timeout of 2 s while the stream stayed connected, and a failed probe kept the last value.

**Fix.** The metric counts from the first probe that fails on a connected mirror, until the mirror reaches the position that a later one reads.
A rerun on real processes reported 30.0 s. Readiness is unchanged.

**Cost.** A current mirror also reports staleness while its relay refuses new connections.

**Test.** `TestMirrorWhoseProbesFailReportsStaleness`.
