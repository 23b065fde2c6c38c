# Hanging handles failed the others of their batch

**Found by** an independent, model-run reading of the code. It was shown only in a Go test.

**Symptom.** Behind 16 handles of one host whose lookups hung, a healthy handle counted as failed without a lookup, and was retried with them.

**Cause.** A batch looks up 16 handles at a time, within one timeout of 5 s.

**Fix.** A handle whose lookup had not begun stays due, and is in the next batch.

**Rejected.** A timeout for each handle: a batch would then hold one of 32 slots, and its results, for minutes.

**Cost.** Every 16 hanging handles still delay those behind them by 5 s.

**Test.** `TestHandleBehindHangingOnesIsLookedUpInTheNextBatch`.
