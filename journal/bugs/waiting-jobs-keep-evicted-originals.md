# Jobs that waited for ffmpeg kept evicted originals open

**Found by** an independent, model-run reading of the view's media code.

**Symptom.** Each waiting job held up to 300 MiB outside `--media-cache-bytes`.

**Cause.** A job opened its original before it waited for its turn.

**Fix.** It opens the original in its turn. If that was evicted, it fetches it again, and waits as one of at most three jobs of its pool that keep theirs open, so that it cannot starve.

**Cost.** A second download after an eviction.

**Test.** `TestWaitingJobKeepsNoEvictedOriginalOpen`.
