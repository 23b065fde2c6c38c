# A former host without the directory acknowledged writes and served its copy

**Found by** an independent, model-run test of faults.

**Symptom.** An owner moved while the old host could not reach the directory. It acknowledged posts for as long as that lasted, and all were lost; views met their minimum revisions. After a restart it served a post that the owner had deleted. Its relay knew of the move throughout.

**Cause.** The host took every failure of the directory for an outage, in which no account can move.

**Fix.** It [reads its relays' copies of the log](../decisions/former-host-reads-its-relays.md), which has the cost too.

**Tests.** `TestHostWithoutTheDirectoryLearnsOfAMoveFromItsRelay`, `TestRestartedHostWithoutTheDirectoryHidesAnAccountThatItsRelayHasSeenLeave`, `TestHostRefusesWritesWhileItReachesNeitherTheDirectoryNorARelay`, `TestRelayCannotForgeAMove`.
