# FutureCursor lowered the seq that a relay had stored for a host

**Found by** an independent, model-run test of commit 9892392.

**Symptom.** A single host returned to its former machine while its relay was down. The relay subscribed, and restarted before the host had asked for its status.
The host never caught up, and a replaced password worked again.

**Cause.** After `FutureCursor` the relay read the old disk's log, and stored its last seq in place of [the higher one](stored-cursor-hides-later-events.md).
Only `subscribedSeq`, which is in memory, still showed the later events.

**Fix.** The relay stores the maximum of the received seq, `subscribedSeq` and `initialSeq`. With separate processes, and the host's requests blocked until
that restart, the replaced password worked in 3 of 3 runs before, and in 0 of 3 after.

**Cost.** None for a restored or empty host, which continues at the current time in microseconds, above every earlier seq. If its clock was ahead before, a single
host's restarts wait for every relay, as a reboot does, until it has passed that time.

**Test.** `TestHostOnItsFormerMachineCatchesUpFromARelayThatRestartsAfterFutureCursor`.
