# A banned host's commit kept a replay from confirming a view's disk

**Found by** an independent, model-run review of the latest fixes, and shown only in a test of the engine.

**Symptom.** After a power loss, a relay without a stored cursor delivered a commit of a banned host before another relay had ended its replay. The accounts of a failed host then stayed unconfirmed for good.

**Cause.** Any discarded commit of a relay without a cursor counted as a discarded part of a replay.

**Fix.** The source records whether a commit that the view has to apply was discarded during its replay. It costs nothing.

**Test.** `TestBannedCommitFromARelayWithoutACursorPostponesNoConfirmation`.
