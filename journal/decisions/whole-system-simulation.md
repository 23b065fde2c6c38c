# A simulation of the whole system

## Problem

The archive replaced the code that restores a host, and restores had caused a third of the known issues. Each of those needed two or
three faults at once, such as an old disk while a relay is behind. The tests that join real roles use sockets and real time. They take
seconds to minutes for one schedule, and cannot repeat a failure. The models that can repeat one each cover a single component.

## Design

[test/simulation](../../test/simulation) runs every real role in one `testing/synctest` bubble, on Pebble's crashable `MemFS`, an in-memory
network and an in-memory object store. [Testing](../../docs/testing.md#simulation) lists its faults and checks.

- **One process per seed.** Goroutines cannot be killed. A "killed" node loses its sockets, and each of its goroutines blocks forever at
  its next use of the disk or the archive. So it runs no shutdown code against the disk, and a crash keeps the unsynced writes, as a kernel
  does. The leftovers end with the process. That also made three planned changes unnecessary: a zstd encoder per node, stopping the
  caches' goroutines, and a callback instead of `os.Exit`.
- **The product has three hooks:** `daemon.Config.IsSimulated`, a file system for the witness token and the list of known members, and a cheap password hash.
- **The network fails as TCP does.** A partition delays data and delivers it later, and a machine without power is silent. The prototype reset
  connections instead. Two of the bugs below need a connection that survives.
- **Private state is a set of registers.** A write is certain from its acknowledgement, or from the first read that shows it. That one rule checks
  "acknowledged changes survive", "a replaced password never works", and "nothing is served before it is archived".
- **The allowed losses are computed, not assumed.** For each acknowledged commit, `losses.go` asks whether the host had an undisturbed second, and whether a
  relay's process read its bytes. Only if neither holds does its outcome become unknown for the history checker.

## Exact replay

The prototype repeated a seed's faults but not its timing: 4 different histories in 10 runs. Its study concluded that exact replay means
rewriting the concurrency of every role. That was wrong. `go build -overlay` can replace files of the runtime for one build, and
[15 edits](../../test/simulation/overlay/runtime.go) suffice, with `GOMAXPROCS=1` and no garbage collection.

| Step | Seeds whose two traces differed |
|---|---|
| One seeded generator for maps, `select` and timers; no preemption by real time | 2 of 30, then 9 of 50 |
| Also no random allocation in type assertions, and no locked thread during initialization | 0 of 30, with heap addresses in the trace |

My first guess for the remainder was `crypto/rand`, since tokens differed while times did not. The cause was heap addresses: `net/http` and others iterate
over maps with pointer keys, and an extra thread at the start shifted every later allocation.

One edit lets virtual time advance while a goroutine waits for a mutex. Without it, a sync or a request under a lock could not take time.
The alternative, channels instead of those mutexes, would have changed the product for its test.

The costs: the first build recompiles everything (about 8 minutes of CPU time), and a new Go release may need new edits. The build then fails and names the text that is missing.
A seed repeats only on the same source, because any change shifts the schedule. So a seed is no regression test, and each bug needs an ordinary one.
Goroutines switch only when they block, so the simulation finds no bug that needs preemption. The race detector covers part of that.

## Cost

A seed covers about 30 virtual seconds and takes 0.8 to 1.3 s of CPU time on a loaded 32-core machine, or about 10 s with the race detector. The profile is flat: TLS
handshakes between members take 6%, stack growth 6%, signatures 4% and the checker 5%. I optimized none of it.

## What it found

Before hosts and the directory had an archive, 1,500 seeds of crashes, partitions and lost disks of members and views found no violation. These bugs came later, and are fixed.

| Bug | Needs |
|---|---|
| A restored host forked over commits that both relays had. It compared their position with its last sequence number, which the restore had already raised. | A pending private change at the loss, and relays that wait for the directory |
| The same, for commits that a relay held until the host confirmed a reactivation | A reactivation just before the loss |
| Followers of a replaced group answered reads after a restart. Only the leader checked the stored verdict. | A former group that cannot reach the archive |
| A former host never stopped. The relay asked for the new incarnation on a pooled connection to the former machine. | Connections that outlive the change of address |
| A repeated `mumble restore` did not wait for the former service, because the killed attempt had cleared its record of running members. | A kill during that wait |
| Views kept an account taken down for good, after a restore had lost the unacknowledged takedown. | An outage of the archive, then an old disk |
| A group whose disks were all copies from the archive's end reused sequence numbers and forked. So did a single host whose relay was down. | A copy from the last second, or from an outage |
| A view stayed ahead of a host that had resumed from such a copy, until the account wrote again. | The relay loses the commit too |
| A relay on an old or empty disk reported a banned host as unknown, before it had read its archive. | A request during its start |

It also found a bug of the history checker: indigo's tree keeps its height when its last key is removed, so an emptied repository got a wrong root.

A relay's copy first counted only once the relay had published it. That would have excused the second bug, which showed only because the former host came back. The
simulation now looks for revisions in the bytes that a relay reads.

## Planted bugs

`scripts/simulate-bugs` applies each patch through the overlay. A seed counts if it fails with the patch and passes without it.

The first attempt showed two weaknesses. Uploads that came after four seconds instead of one were not found in 300 seeds, and a directory that did not wait for the archive not in 990.
Both "finds" after that were other failures, which the changed timing had exposed, so read the message and not only the verdict. The reason is redundancy: a relay nearly always had the
commit, and each private change flushed the log. Faults at independent times rarely remove all of that at once. A loss of disks now often follows an
acknowledgement, an outage of the archive, or a partition from the relays during which clients only commit. Each seed also makes a few kinds of fault and request eight times as frequent.

| Patch | First seed that found it |
|---|---|
| `former-group-ignores-record`, `minimum-revision-ignored` | 1 |
| `log-not-synced`, `host-read-without-barrier`, `release-before-archived` | 3, 4, 5 |
| `commits-archived-late`, `host-change-not-archived`, `sync-commit-not-archived` | 6, 8, 12 |
| `restore-ignores-relays`, `restore-reuses-seqs` | 13 |
| `relay-forgets-bans`, `former-host-ignores-peers`, `signature-not-checked` | 21, 31, 62 |
| `blob-upload-error-ignored`, `takedown-not-archived`, `view-trusts-old-disk` | 152, 165, 341 |

Two of those first survived 1,000 seeds. The relay had begun to refuse the simulation's ban, which left that check without effect, so a request that
is never acknowledged now fails the run. And a reinstatement nearly always preceded the next read of a takedown. The repaired check of bans found the last bug above.

A seventeenth patch, `Propose` instead of `ProposeArchived` in the directory, was at first not found in 1,000 seeds, because relays keep
copies of the directory's log and hosts submit lost operations again. A later fault cuts off both, and reads the directory just before and after it loses its disks.

## The long run

Seeds 1 to 10,000 ran on 3b9bebfc, at 1.19 s of CPU time each. They covered 84 virtual hours, 60,000 faults, 5,956 restores, 2,479 former groups, 10,087 moves and
433,665 acknowledged commits. **Seven failed.** Two earlier runs were stopped after about 2,500 and 1,000 seeds, each for a bug above.

| Seeds | Cause | State |
|---|---|---|
| 3603 | A view on an old disk reported an earlier revision of an account that had become inactive. A host serves no commit of such an account. | Fixed: such an account awaits its host, and has no revision until it is active. `TestOldDiskReportsNoEarlierRevisionOfAnInactiveAccount` |
| 6333, 8316, 8838 | A host's old disks were at the archive's end, and it could not reach its relay when it started. It counted as current, wrote, and so lost a commit that the relay had. I traced 8838 only in part. | Since [narrowed, and stated as a limit](old-disk-or-reboot.md). |
| 6408 | A restore of the old host lost, within the limit, a commit that a move had already copied. The move then refuses to continue, and its advice to use another directory does not fit `migrate`. | Fixed: a host below the download's revision has signed nothing since its restore, so the download is moved, and the commit survives. Refusing with better advice would have made the owner choose between two copies of which one contains the other. `TestMoveCompletesWithACommitThatItsRestoredSourceHasLost` |
| 3832 | Two views had one secret, and so shared takedowns, as documented. | The simulation was wrong, and is fixed. |
| 4514 | A restore listed an unacknowledged commit as unrecoverable, and the simulated owner did not activate the account. | The same |

## The race detector

Its first run, on the core packages before they had the log archive, found no race. Neither did 20 seeds with the directory's archive. With four processors on a
loaded machine, six tests of large volumes took from 2 to 6 minutes each, and two of them timed out. `scripts/test-race` omits those six, and `.ci/run` runs it beside the other tests.

## Seeds 1 to about 6,600, with replicated relays

At 2c8c3136, 11 failed. A seed's scenario changes with the source.

| Seeds | Violation | What the trace shows |
|---|---|---|
| 6224 | **P3: a view's revision decreased** | [Fixed](../bugs/rotation-on-an-old-disk.md). All three members of a host got disks from 0.9 s earlier, and lost power during their recovery. The host then published a `#sync` below a commit that both relays had, and the view followed it. |
| 344, 2001, 2086, 3547, 3964, 5960, 6606 | P4: a commit took over 2 s without a fault | [Fixed](../bugs/late-first-subscription.md). The view subscribed late and without a cursor, and then waited 10 s for an earlier commit. |
| 4617, 6526 | A destroyed member of a host did not become ready | An error of the simulation, since fixed. The spare had replaced that member within 12 s, but an overlapping isolation waited for the list of machines from before the loss. With `waitUntilReady` reading the current list, both seeds pass with the same faults up to the loss. |
| 4869 | A relay did not recover | Two members got empty disks after a spare had replaced the third. They waited for the destroyed one, because their flags omit the spare. Fixed: a member with an empty disk also polls the members that connect to it, as a sole founder already did. `TestEmptyMembersRejoinASpareThatTheirFlagsOmit` |

Seed 6224 did not fail again on the same source. Its schedule depended on the size of the environment, which the runtime copies to the heap: 40 environments gave
26 traces, none with the violation, and those that I compared diverge at a member's shutdown. Each seed now runs with a fixed environment. The bug was reproduced by an ordinary test instead.

## Later seeds

Two of over 1,500 further seeds on the same source failed, with the violations of 344 and 4869. 300 seeds with a temporary mix of mostly short rollbacks and key rotations, and over 1,000 ordinary ones after those fixes, found these.

| Finding | Cause | Change |
|---|---|---|
| P1: a stale read at a host | Its old disks passed for a reboot, and it answered 0.4 s before a relay returned the commit. That is the stated limit. The checks allowed losing such a commit, but not replaying it late. | The check was wrong. A read of that commit's records counts as concurrent with it, from the loss of the disks until the host has published it again. |
| A false report of a lost commit, in the same trace | A follower published a commit before its slow leader had applied it. The leader found it at a peer, above its own head. | A late comparison passes a read barrier before it lists anything. It has no test, since no hook delays only a leader's apply. |
| A6: a commit took over 8 s while only the archive was slow | It waited behind its account's deactivation. That waited 3.4 s for an earlier upload, and then the full 5 s for its own. | The first wait counts toward the timeout, of which 2 s always remain. `TestWaitBehindAnEarlierUploadCountsTowardTheTimeout` |

## Seeds 100,000 to 102,999

At f2a8cd18, 3 of these 3,000 seeds failed, at 1.71 s of CPU time each. None shows a loss beyond the stated limits.

| Seed | Violation | Cause | Change |
|---|---|---|---|
| 102100 | P1, P3: an acknowledged commit is missing | A single host got an old disk 1 ms after it had acknowledged a commit. No relay had read it, so this is the stated limit of `--archive-commits async`. A relay had read another account's commit with the same revision, and the simulation kept receipts by revision alone. | The check was wrong. A receipt has the commit's DID too. The seed passes, with the same trace up to the verdict. |
| 102844 | A member of a host never caught up | A member with an empty disk had learned the membership from a former disk, and kept it after the operator's restore. It started Raft with the former group's ID, and so refused the new group's connections. | Fixed: such a member forgets a polled membership unless the archive's record names that group. The seed passes. `TestEmptyMemberThatHasPolledAFormerDiskJoinsTheRestoredGroup` |
| 102623 | Every member of a host exited | An upload took 14.6 s, and outlived its leader. Meanwhile the group booted on old disks that had the archive's end, and committed other entries at those indexes. A restart does not help, because a log with a later term counts as having the archive's end. | A [known issue](../../README.md#known-issues). The error now names the remedy. With a simulated operator who follows it, the seed passes. |

The simulation still reports the exit of 102623 as a violation, since excusing it would hide other causes of that error. A fix must either write a fence segment
before a group with unproven disks elects a leader, or let a restore give up committed entries. Neither was tried.

After these changes, seeds 200,000 to 200,299 passed.

## 5,000 seeds at 3faa9633

Two of the seeds 1 to 5,000 fail, so the goal of 10,000 seeds without a violation is missed. Both diagnoses are from the traces alone. Neither has a fix or a test, and both repeat only at that commit.

- **2801.** All members of a host get disks that are 0.2 s old, and the only relay does not answer and then loses power. The disks pass for a reboot, an account writes, and its earlier commit is lost: the stated limit.
  But the host is restored from its archive 4 s later, and its final list of lost commits lacks that one, so the checks of P1 and P3 grant no exemption. Probably the restore ends the comparison that the boot had left pending.
- **3481.** A spare has replaced a relay's member, and then all three get empty disks. Two of them wait for the destroyed member that their flags still name, and a restored host waits for that relay.

## With commits archived before their acknowledgement

**Seed 5728, at about df75f844:** "the message hides the account". The view had lost power, and started while its relay was recovering and the account's host was unreachable.
It withheld the account for 4.9 s, and then showed the same revision. That is the documented result of [an earlier fix](../bugs/view-copy-at-recorded-position.md). The check still
allowed it only without an archive, and b359b07f corrected that. This diagnosis is from the trace; the seed was not repeated.

That commit also ends the exemption, which had lasted for the rest of a run, at the account's next commit. An account that never commits again keeps it, and only the final
comparison requires it to be visible. `TestRebootKeepsServingTheAccountsOfAHostThatIsDown` and the dead host's check cover a reboot that must hide nothing.

**Planted bugs.** Five patches matched only because the overlay ignores context, and were regenerated. `view-trusts-old-disk` had become a milder bug, since a replay now
confirms the disk that it produced, so it now marks that disk as current. `blob-upload-error-ignored` survived about 800 seeds: a host now refuses an upload
before the transfer during an outage, so the write of a blob hardly ever failed. The archive now refuses one blob in twenty at any time. The other 14 patches were not run again.

| Patch | Seed that found it |
|---|---|
| `release-before-archived`, `blob-upload-error-ignored`, `restore-ignores-relays` | 1, 18, 36 |
| `relay-forgets-bans`, `view-trusts-old-disk` | 69 |

**New seeds.** None of these 7,846 failed. The first and the last run were stopped for lack of time, so no single commit has had 10,000.

| Source | Seeds |
|---|---|
| d321ed67 | 2,000,001 to 2,005,837 |
| 016f2cdc, with the refused blobs | 3,000,001 to 3,000,500, at 2.03 s of CPU time each on a loaded machine |
| 81a563d8 | 4,000,001 to 4,001,509 |
