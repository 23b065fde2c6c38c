# A relay dropped most of a backlog that it skipped

**Found by** an independent, model-run test of [the spool](relay-backlog-delays-host.md).

**Symptom.** A relay had 30 MB of one account's commits deferred when the account rotated its key and its host was lost. The restored host recovered 104 of 320
acknowledged commits, although the relay had received all.

**Cause.** The relay skips commits of a former key, and keeps them for a restore. Their buffer took 10 MiB between two flushes, a second apart, and relied on an export for the rest,
which a lost host cannot give. Also, found by reading: a spooled frame that an adopted head had overtaken was kept without its content.

**Fix.** The workers of deferred commits flush the buffer at 10 MiB, and wait for that. It takes 64 MiB, which covers what a relay holds of one host in memory. A worker reads
each spooled duplicate.

**Cost.** Up to 54 MiB more outside the memory budget. Frames that are not deferred are still dropped beyond 64 MiB in a second.

**Tests.** `TestBacklogThatIsSkippedWithinOneFlushIntervalIsKept`, `TestSpooledFramesThatAnAdoptedHeadOvertakesAreReportedWhole`.
