# Repairs published several times the rate of `throttle-host`, which nothing reported

**Found by** an independent, model-run test of moderation and abuse. A relay published 450 KiB when the quota allowed 127 KiB. `getHostStatus` said `active` meanwhile, so `mumble doctor` passed.

**Cause.** The quota was checked when a batch of repairs began, and all that the host returned was then published. The status looked only at the limit of accounts.

**Fix.** A repair applies only the commits that the quota admits when its answer is delivered, and repeats its step for the rest. A throttled host's commits are not buffered behind a gap. The status is `throttled` until 10 s after the bucket has room again, and `doctor` prints its reason. The first version passed the reproduction, but announced the rest by `#sync`, because an answer that does not reach its target escalates. The test found that by comparing every published commit.

**Cost.** More requests. At first each one [downloaded all remaining commits](throttled-repairs-download-their-backlog-repeatedly.md).

**Tests.** `TestRepairsStayWithinTheHostsRate`, `TestDiagnosisOfAHostReportsThatItExceedsItsRate`.
