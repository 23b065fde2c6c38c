# An empty relay never published a commit that another account had overtaken

**Found by** an independent, model-run test of the core.

**Symptom.** A relay lost its disk while a `did:web` document was unavailable, or while it deferred a purge. It had published a later commit of another account
of that host. It then stored the missing commits, up to 270 of them, without any event.

**Cause.** The archive had the newest published revision of each host, and an empty relay took every earlier one for published.

**Fix.** The archive has a watermark for each host, and the accounts with unfinished work, each with its own published revision. The watermark advances only as far as
that list is known to be complete: to the audit's last comparison, or to the position of a stream that has neither lost an event nor had one rejected since. It stays a second
behind a stream that is delivering, because a host can send commits out of order.

**Options.** A watermark below the oldest unfinished commit needs no list, but one abandoned `did:web` would hold it for good, and an empty relay would repeat the whole host.
The audit's time alone is too late on a standard host, whose sweeps can be far apart. The stream's cursor passes commits that were rejected.

**Cost.** One more small object a second while the list changes, and a read of each listed head. An empty relay repeats about a second more of a busy host, or the time since
the last audit if that host has rejections, or everything since the relay last had under 32,768 accounts with work. An earlier release ignores the list.

**Limit.** See [hosts whose clocks are behind or step back](audit-covers-revisions-of-a-slow-clock.md).

**Test.** `TestEmptyRelayPublishesACommitThatAnotherAccountHadOvertaken`.
