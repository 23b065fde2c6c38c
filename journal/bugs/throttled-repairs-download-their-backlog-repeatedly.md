# A throttled repair downloaded its whole backlog for every few commits

**Found by** an independent, model-run test of [the fix of a host's rate](repairs-exceed-a-hosts-rate.md), which had caused it.

**Symptom.** A host was throttled to 60 KiB/s, and wrote 835 commits. The relay downloaded 29.5 MB for them, where 2ed7ce04 downloaded 1.5 MB. A view with that quota did the same. The total grows with the square of the backlog.

**Cause.** A repair keeps the commits that the quota admits, and repeats its step as soon as the bucket has room. `getCommits` always sent everything up to the head.

**Fix.** A range of `getCommits` has `maxBytes`, which the repair sets to what remains of the quota. The same run now downloads 2.2 MB. A longer pause between the steps was rejected, because that only divides the square by a constant.

**Cost.** One optional field. A host of an earlier release ignores it, and still sends everything.

**Test.** `TestThrottledRepairDownloadsOnlyWhatItsQuotaAdmits`.
