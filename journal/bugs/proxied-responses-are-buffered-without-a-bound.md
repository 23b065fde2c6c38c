# A host buffered large proxied responses without a bound

**Found by** a model-run reading of the code, and then shown on real processes.

**Symptom.** 100 accounts with a mute each read a page of 11 MiB at once, from a simulated view. The host's resident memory peaked at 2,304 MiB.

**Cause.** A response was read whole before it waited for one of the four decodings.

**Fix.** Beyond 512 KiB, it first waits for one of 8 slots for the host's view, or of 32 for other services. The peak was 503 MiB, and the reads took 8.3 s instead
of 8.8 s, in one run each. Reading within a decoding was rejected, because four slow services would then stop every reader with a mute.

**Cost.** 32 accounts with slow services can delay the large responses of other services, up to the timeout of 30 s. Each waiting account still holds 512 KiB.

**Test.** `TestBufferedResponsesAreBounded`.
