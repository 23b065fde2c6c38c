# A relay whose retention exceeded its disk stopped each second

**Found by** a model-run analysis of `overload.yaml` on 33 machines. After the directory's outage, all three relays caught up at about 18,500 commits/s, on 1.7 of 8 processors. Each logged a full disk 460 times.

**Cause.** The log was trimmed only once the disk was full, by a task that ran each second and freed one segment of 64 MiB. In between, the relay applied nothing. `getFrames` also derived its expiring frames from
`--retention-bytes`, so views got no warning, and could not spool a frame before it was trimmed.

**Fix.** Each second, the relay or mirror limits its log's retention to what the disk holds, less half of the floor. The log then trims as it grows, and reports what has passed half of that.

**Cost.** Such a relay retains up to 512 MiB less.

**Test.** `TestRetentionAboveTheDiskNeverFillsItAndReportsExpiringEvents`.
