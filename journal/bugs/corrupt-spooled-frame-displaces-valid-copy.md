# A corrupt spooled frame displaced another relay's copy

**Found by** an independent, model-run test of the fixes of backlogs.

**Symptom.** One of two relays served altered frames of an expiring backlog. The view rejected them, but fetched from the host 24 to 41 times.

**Cause.** The copier checked only the envelope. The other relay's copier then skipped the frame, and verification failed only after that relay had trimmed it.
Prefetched frames, and those that a stream sent in full, had the same effect.

**Fix.** Each relay is asked for each of its expiring frames. If the view has another relay's copy, `getFrames` carries its SHA-256, and the relay answers with one byte
if its own frame is equal apart from `seq`. Both queues then refer to one copy in the spool. Otherwise the relay sends its frame, as does one that ignores `digests`.
The same case on real binaries then had no fetch in three runs.

**A second cause.** The head audit waited for one relay's frame, and started a repair when that was dropped, which a restart then carried out. It now waits for the other relay's copy.

**Options, by reasoning.** Verifying before spooling would repeat 16 µs per record, at the rate of the stream, in a view that already lacks processors.
It would also pass a forged `prevData`. Spooling both copies would double the traffic and halve the spool.

**Cost.** With two relays, the view and the second relay each read and hash an expiring frame once.

**Tests.** `TestCorruptSpooledFrameDoesNotDisplaceTheOtherRelaysCopy`, `TestGetFramesOmitsOnlyFramesWithTheGivenDigest`.
