# `pendingGaps` stayed above zero after a host's upgrade

**Found by** a model-run check, as a lead. The cause was confirmed only in a Go test.

**Symptom.** A relay counted a gap for an inactive account on a host of release e71e2c6, and never copied it.

**Cause.** That release cannot export an inactive account, so the count is right while it runs. But the relay asked again only when the
account changed or the relay restarted, which the host's upgrade does not cause.

**Fix.** It also asks again after a minute.

**Cost.** Two batched requests a minute to a host that has such accounts.

**Test.** `TestPostponedGapIsTriedAgain`.
