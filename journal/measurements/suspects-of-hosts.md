# Suspected bugs of hosts and replication

A model-run reading of the code and of this journal listed these. "By reading" means that nothing was run.

| Suspect | Outcome | Evidence |
|---|---|---|
| A term won twice, an old disk of a sole voter and an abandoned history, in directory and indexer groups | Fixed | On real processes of both roles, no member with a blocked fsync was elected, an old sole voter caught up, and an abandoned history was refused. Release e71e2c6 failed five of those six cases. See [term-won-twice.md](../bugs/term-won-twice.md), [old-disk-of-sole-voter.md](../bugs/old-disk-of-sole-voter.md), [abandoned-history-returns.md](../bugs/abandoned-history-returns.md). |
| The same with five members | Fixed | On real processes: the first with hosts, the second with all three roles, the third with directories and indexers. Also `TestDiskWithAnAbandonedHistoryIsRefused`. |
| A rejoin of five members assumes a clock rate | True by reading; **not tried** | The member waits three election timeouts, after which a candidate ignores votes. That candidate's monotonic clock must not lose more than the member's restart takes. |
| `submitPlcOperation` says "had no effect" after it had one | Fixed | A real leader that lost its majority meanwhile answered `OutcomeUnknown`, and a retry completed the move; see [interrupted-identity-change.md](../bugs/interrupted-identity-change.md). |
| A deposed leader refuses a new handle in `repo` | Fixed | None of 40 such writes was refused in ten pauses of a real leader; see [deposed-leader-denies-blob.md](../bugs/deposed-leader-denies-blob.md). |
| A move's last export comes from a survivor's old state | Fixed | A real move that was resumed during the recovery had the recovered commits; see [answers-before-recovery.md](../bugs/answers-before-recovery.md). |
| A record write or an import outlives its session | Fixed | `TestRequestDoesNotOutliveItsSession` |
| `describeRepo` exhausts descriptors | Fixed, by reading | [outbound-connections-exhaust-descriptors.md](../bugs/outbound-connections-exhaust-descriptors.md) |
| Unread pages of `listChangedRepos` hold memory | Fixed for every response; not tried with this method | [slow-clients-hold-memory.md](../bugs/slow-clients-hold-memory.md) |
| A relay that never heard of the host counts as read | True beside a ban; fixed | [empty-relay-beside-a-ban.md](../bugs/empty-relay-beside-a-ban.md). If no relay knows the host, there is nothing to wait for, and a restored one logs an error. |
| Accounts unchanged since format 2 have no seal | True; fixed | [upgrade-seals-no-account.md](../bugs/upgrade-seals-no-account.md) |
| A seal exceeds its limit after many moves | True; fixed | [pending-moves-overflow-a-seal.md](../bugs/pending-moves-overflow-a-seal.md) |
| A delayed `importRepo` overwrites an active account at the reference PDS | True; **open** | [delayed-import-at-a-standard-host.md](../bugs/delayed-import-at-a-standard-host.md) |
| A full disk damages a backup | Refuted | With a limit on file sizes, `mumble backup` failed, kept the earlier file and left no other. |
| A full disk damages a member that receives a snapshot | Refuted | A temporary test injected `ENOSPC` at every third write, 20 times, and then cut the power. Each restart served every value. The store's manifest was exempt. |
| A directory is rebuilt from a backup older than its key | True; fixed | [directory-without-key-starts-second-log.md](../bugs/directory-without-key-starts-second-log.md) |
| `--from-backup` fails on its handle after it has changed the directory | True; fixed | [recovery-checks-handle-too-late.md](../bugs/recovery-checks-handle-too-late.md) |
| `trustPreviousHost` accepts backdated commits | Intended | It is the owner's explicit choice, because nothing proves a commit's time; see [host-fencing-and-recovery.md](../decisions/host-fencing-and-recovery.md). |
| A leaked session creates the account on another host first | True; that copy can no longer sign | [leaked-session-uses-other-host.md](../bugs/leaked-session-uses-other-host.md) |
| An ordinary app password gets a token for a chat service | True; fixed | `TestServiceTokenCannotManageTheAccount` |
| A removed member that still runs passes barriers | Fixed | [removed-member-stays-ready.md](../bugs/removed-member-stays-ready.md) |
| A read gets 401 during a key rotation | True; fixed | [proxied-read-fails-in-key-rotation.md](../bugs/proxied-read-fails-in-key-rotation.md) |
| `uploadBlob` stores gzip as it is | True; fixed | [compressed-upload-is-stored-as-is.md](../bugs/compressed-upload-is-stored-as-is.md) |
| A reassigned domain handle stays taken | True; fixed | [reassigned-handle-stays-taken.md](../bugs/reassigned-handle-stays-taken.md) |
| A host accepts a post above 64 KiB that views do not show | True, and a documented limit of views | A post with an unknown field of 70,000 bytes got 200, and was not in its author's feed. It is a valid record, which other views may show. |
| Blob collection ignores cancellation | Fixed, by reading | It checks its context after each blob. |
| After a restore, `#account` has a revision below the head | Refuted in the one record that was read | The event preceded the commits that the recovery published again. |
