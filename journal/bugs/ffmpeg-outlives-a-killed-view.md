# ffmpeg outlived a killed view

**Found by** an independent, model-run reading of the view's media code.

**Symptom.** The process went on without its timeout.

**Cause.** Only the view enforced the timeout.

**Fix.** On Linux, the process gets SIGKILL when its parent ends. Every system limits it to an hour of CPU time.

**Cost.** One thread for each of the three processes.

**Test.** `TestFFmpegEndsWithAKilledNode`.
