# Stalled clients displaced a slow one

**Found by** a model-run reading of the fix in [slow-clients-hold-memory.md](slow-clients-hold-memory.md), and reproduced in virtual time.

**Symptom.** A large response that its client was reading was aborted when 128 MiB of responses that nobody read began between two of its steps. Request bodies use the same pool type.

**Cause.** `StallPool` aborted the transfer with the oldest progress, and the start of a transfer counted as progress.

**Fix.** A transfer that still progresses after its first second is spared for 10 s after each step. Earlier progress proves nothing, since a socket's buffers accept
the start of any response. Such transfers are spared only up to half of the capacity, because slow clients could otherwise exclude every new one.

**Limit.** Beyond that half, or in its first second, a full pool can still abort a transfer that progresses. Its memory is already allocated, so only an abort keeps the documented bound.

**Cost.** Beside slow transfers, new ones compete for as little as half of the capacity.

**Tests.** `TestSlowResponseSurvivesABurstOfUnreadOnes`, and `TestSlowTransfersLeaveHalfOfAStallPoolToNewOnes` for what must not change.
