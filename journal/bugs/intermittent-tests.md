# Intermittent test failures

Each failure below was reproduced before anything was changed. The machine was shared.

## A snapshot replaced a change after resuming

`TestCopyConvergesThroughDisconnectionsDuringTheBackfill` failed in CI with 19 changes and one snapshot, where it expected 20 changes.
The first guess was a repair that raced with the stream. But a repair of this size is sent as a change.

Four of the test's 23 repositories are empty when it first compares its copy, and the comparison did not tell an empty repository from an
absent one. So it could accept a cursor from the middle of the backfill. A later commit to a repository that the backfill has not reached is
part of that repository's snapshot, as `scan` documents. DIDs are random, so only some runs have an empty repository last.

A probe decoded the accepted cursor in 300 runs, 12 processes on 6 cores:

| The accepted cursor | Runs | With a snapshot after resuming | With fewer than 20 changes |
|---|---|---|---|
| After the backfill | 258 | 0 | 0 |
| In the backfill, every repository sent | 27 | 0 | 0 |
| In the backfill, an empty repository not yet sent | 15 | 15 | 9 |

In each of the nine, the missing changes equaled the unsent repositories that were written to, and the copy converged. The product was
right. The comparison now requires exactly the visible repositories, empty ones too, and a cursor after the backfill. The test also forbids
any snapshot after resuming. It then passed 300 runs under the same contention.

## Small responses filled the limit of unsent bytes

`TestWaitingReadLimit` releases 8,192 waiting reads with one commit. In one of three runs on four contended cores, one of them was refused because 128 MiB
of responses were unsent. **The product was wrong.** A profile of a few hundred bytes held a buffer of 96 KiB, so 1,366 goroutines that were descheduled
between assembling and sending reached the limit. Commit 1afeeca had removed one cause of such a wait, a mutex, but any other has the same effect.

Once 32 MiB are unsent, a response that fills less than half of its buffer is now copied out of it. Below that, a read costs one more atomic load
(not measured). The test now keeps all 8,192 responses unsent at once, so it fails without the change whatever the schedule.

## A burst of forwarded requests deposed the leader

`TestConcurrentForwardedRequestsShareTunnels` started 2,000 requests at once, in the process that also runs the three members. With four copies on two cores,
2 of 28 runs got `OutcomeUnknown`. With the race detector and debug logs it was 5 of 17, and in each of the five the leader had stepped down for lack of a
quorum's responses. `OutcomeUnknown` is the documented response then, so the test asserted the machine's speed.

A longer election timeout would only have moved the threshold. The test now starts and finishes the requests in batches of 100, and holds them in the leader's
handler in between, so all 2,000 are certainly concurrent. It still allows no failed request, and passed 100 runs under the same contention.

Smaller batches detect less: without `MaxConnsPerHost`, the old test saw 2,349 to 12,750 connections and the new one 14 to 100, in ten runs each. The correct code opens
one, so the limit fell from 50 to 5.

## A restarted indexer served one stale snapshot

`TestPowerLossRepeatsAndLosesNoChange` and `TestOldDiskCatchesUpBeforeItAnswers` failed in about one run of 100 under load: the first answer after a restart had an
older revision than the second. **The product was wrong**, and broke the promise that a node catches up before it answers.

I first searched the engine's readiness rules for a repair that they do not wait for, and found none. A trace of a failing run showed that every repair was stored before the engine
became ready. The fill had taken its snapshot before that, and had read `isCurrent` after it. Opening a change feed had the same order. Both now read the flag first,
and `TestSnapshotFromBeforeTheCatchUpIsNotServed` forces that schedule.

| With a delay of 50 ms after the snapshot of a member that is not current | Failures in 10 runs of each test |
|---|---|
| Flag read after the snapshot | 10 and 2 |
| Flag read before it | 0 and 0 |

## A relay with 10,000 hosts exceeded the tests' memory bound

On two cores `TestRelayHostCountLimit` failed three of four runs, with peaks such as 778 and 836 MiB against a bound of 768. Each source had a channel of 1,024 pending
barriers of 64 bytes, idle or not: 625 MiB in all, of which the resident part varies. The channel now holds pointers, and three runs peaked at 453 to 501 MiB.
It costs one allocation per received batch of frames (not measured).

## A handover made a forwarded request's outcome unknown

`TestRestartingTheLeaderFailsNoForwardedRequest`, and later `TestMembersAreReplacedWhileServing`, got 502 `OutcomeUnknown` on a busy machine. **The product was wrong**,
in two ways. 72 runs with 12 processes on 2 cores reproduced neither, so the first was found by reading.

| Cause | Test that failed before the fix, without any load | Fix |
|---|---|---|
| The former leader closed its tunnels 200 ms after the handover. It cannot see a request that is still in transit. | `TestStoppingLeaderWaitsForAForwardedRequestInTransit` | It asks each member, which answers once it has every response. |
| A follower canceled its requests 2 s after a change of leader, even if the former one was only slow. Logs of 14 processes with the race detector on 2 cores showed it. | `TestForwardedRequestOutlastsTheLeadershipOfAResponsiveMember` | The 2 s count from that member's last keepalive. |

A leader also gave up its handover if no follower was eligible at that instant; it now keeps trying. Relying on HTTP/2's GOAWAY instead of asking was
considered, but a connection that is closed during its handshake gets none. Afterwards these and two related tests passed 30 runs each, with 10 processes on 2 contended cores.

## Two fills of one post

`TestConcurrentMissesShareOneFill` counted two fills in 2 of 3,090 runs with 60 processes on 4 cores. We guessed that the post's creation was still in the change feed,
but waiting for the feed left 2 failures in 3,256 runs. **The product was wrong:** a reader that was delayed between its miss and its request found no fill in flight,
and did not look at the cache again. 40ccdac fixes that, with `TestCellThatArrivesAfterAMissIsNotFilledAgain`.

## A timeout under the race detector

`TestBackfillStagesLargeRepositories` timed out once, after 60 s, with the race detector on four oversubscribed cores. With the race detector the test takes 26 s of CPU time, on
about one core at a time, so a small share of a core is enough to explain that. Reading the job loop showed no lost wakeup, and 68 further runs passed. The test is unchanged.

## Not reproduced

`TestFloodingHostStaysWithinItsBudget` failed once, with the race detector beside the workload tests on six cores: the other host's commit was stored after 38 large ones, against a limit
of 33, and a subscription had timed out. By reading, a starved writer can put more of them into the four batches that precede that commit. 12 further runs passed, and
32 more after ingestion was restructured, all with the race detector and four copies on two cores. The limit is unchanged.

## Two suites at once, beside a load on every core

Ten runs beside 32 busy loops were started two at a time, to save time (5582aa7). That was a mistake: the virtual machine had also slowed
down, the run queue passed 800, and nodes stood still for up to two minutes. Both of the first two runs failed, 15 tests in all, and the
series was stopped. **Ten passes in a row under load have not been shown.** Before that, single runs had passed at load averages of about 90
(109bbdc) and 160 (5f483c7).

| Failures | Cause |
|---|---|
| The fork test | It replaced a flag that the launcher had just moved to the environment. Fixed. |
| Most others | A wait of a minute or more for a start, a flush or a commit expired. |
| `TestRestartingTheLeaderFailsNoForwardedRequest`, once | 502 `OutcomeUnknown` in a test that took 73 s. Not traced. |
| P5 in two workloads and the replay demonstration | Undamaged repositories were fetched, probably because a starved relay was over 10 s late. Not traced. |
| Two tests of the query node | 503 for an unavailable partition. Not traced. |
| The checker's planted missing delete | It was caught, with a counterexample of four events instead of three. |

None of these reports named a lost write or a wrong answer.

`scripts/test` ran one package per processor, although many start several networks. We reduced that to four at a time on 32 processors. No test's limit changed.

A later run with a third of the processors' time stolen failed three workloads. A migration ended after the measured window, so its probe was not
counted; it now is. A post after a reactivation was required to appear although its host was down and had not acknowledged it. In `purge-quick`, dials
timed out while the load generator stood still for 7 s.

## A thread that lacked a reply

At 9f62b46, `TestPromisesHoldUnderFaults` reported once that a `getPostThread` response with status 200 lacked a reply, although its minimum revisions
covered it. **The product was wrong.** A partial response omitted an unavailable partition's replies. Since a138bb9, [a list is never partial](../decisions/partition-fan-out.md).

## Pauses instead of load

CI then failed in `purge-quick`, with four packages at a time, so fewer packages were no cure; they only made a run take 25 minutes. A busy loop ran at full
speed on that virtual machine, while the first touch of 256 MiB took 0.5 to 1.35 s. We infer that its stalls come from memory that the hypervisor has to supply.

Load reproduces such a stall rarely and expensively. So we ran each test binary under a wrapper (`scripts/test -exec`) that stops it and all its descendants for 4 s, at random
intervals of 8 s on average. One such run failed eight tests, where two runs at load averages above 100 had failed one each.

| Failure | Cause | Fix |
|---|---|---|
| 502 after a handover, a failed flush, 503 for a live partition, failed dials | Every timeout expired on resumption | [Timeouts exclude pauses](../decisions/timeouts-and-pauses.md) |
| Undamaged repositories fetched | The head audit gave a late relay 10 s | [It follows the stream's progress](../decisions/deferral.md) |
| A lying relay told no lie (under load) | No commit passed within its 3 s | A fault lasts until its effect is confirmed |
| The synthetic directory refused a migration | The client had repeated it | A repetition succeeds, as at the real one |
| A counterexample of four events (under load) | The bug was planted in a post that had a real delete too | The test selects another post |
| **P2: a forged or superseded commit shown**, once | The checker was wrong, see below | A forgery forbids its record there, not the path |

The P2 report printed its evidence as pointers, so the original event is lost; the test now prints the counterexample. Two facts remained. The post was created just as its account
left a stale host, while a relay was lying. And the rule was broken once, whereas a real stale commit breaks it twice, by its revision and by its path. By reading, a relay's forged *update* of a post that the old host had
signed *before* the move made the checker forbid the path, and so the genuine post. A workload that forges every commit during a move gave the same report 398 times. The corrected checker accepts that history,
and a planted bug shows that it still catches the forged record.

We did not give up on the limit of three events, or excuse unconfirmed faults: either would have let a broken test tool pass.

## A refusal was lost in a reset

`TestBadRequestsChangeNothing` once got "connection reset by peer" instead of 413. **The product was wrong.** `net/http` discards a short unread body only on a connection that stays
open. With `Connection: close` it closed the socket while the client was still sending. Daemons now discard up to 256 KiB in that case too, and
`TestRefusalReachesAClientWithoutKeepAliveThatIsStillSending` fails without that, whatever the schedule.

## Three failures at a load average of 200

| Failure | Cause | Fix |
|---|---|---|
| A fresh reset code was invalid on a replicated host | By reading: the code was consumed in one command and the password set in another. After a change of leader in between, the request is repeated, and finds no code. | Only the new password invalidates the code. Other codes are still consumed first, and the user then asks for another. |
| "Connection refused" directly after a start | `daemontest` returned when the service had opened, but a daemon listens only after that. | It waits for the listener. |
| Dials on loopback took over 5 s, beside 22,000 open sockets | Not found. | The load generator gives a dial the request's timeout, and a stale migration repeats its backup. |

## Beside a busy loop on every core

The hypervisor took 38 to 56% of the processors' time during this run (af05779), which lasted 11 minutes. It failed, and ten such runs were not attempted. **Ten passes in a row under load have still not been shown.**

| Failure | Cause | Fix |
|---|---|---|
| `TestLostRaftLogNeverRenumbersEvents` | The new wait for the listener took an exit after opening for a failed start | It distinguishes them |
| `purge-quick`: requests exceeded 20 s | TCP's counters showed no drop. One process ran the generators of over 20 networks, and probably starved. | One network per six processors, and six packages at a time on 32. No limit changed. |
| Three tests that build the binary | We pruned the build cache during the run | None needed |

## A deleted `did:web` account stayed visible

`TestWebAccountThatACompleteListingOmitsIsHidden` timed out once on a fresh clone. Its second host is discovered through the account's commit. If the host loses the account before
it is first listed, no cursor is reset, and a first listing is not compared with the stored accounts. Refusing listings until the loss reproduces that.

**This gap in the product is open**, and listed in the promises. The test is about a listing after a reset, and now waits for the first one. Comparing every first listing would close the gap, at the
cost of a scan of the directory before each host's accounts are confirmed; that was not measured.

## A random code that looked like a token

The browser tests fail if a request to a view contains `eyJ`, the first letters of a JWT. An OAuth code of 43 random characters in the
redirect contains them about once in 6,000 sign-ins, and did in one run. The check now looks for a header and a payload.

## A stopped network lost a port

`TestUpRestartsNodesAndResumesFromItsDataDirectory` failed once: between its two runs of `mumble up`, another test had reserved one of
its ports. A random reservation now skips a port with a connection in `TIME_WAIT`, which a node that has just stopped leaves for a minute.

## A head that was signed again

`TestOldDiskIsComparedWithRelayThatRespondsLater` failed once under load. It polled for the recovered commit as the head, but the relay's
cursor rightly makes the host sign that head again, up to a second later. It now finds the commit in the stream, and allows that one
empty commit.

## A read before an account's first commit

`TestNetworkResumesAfterEveryMachineRebootsUnderLoad` failed once on a loaded machine, before its reboot: two empty `getRepostedBy` responses
had no revision of their subject. The recorder reads as soon as an account exists on its host, and the same record has a `RepoNotFound`, so the view
had not verified that account yet and had no revision to report. The checker was first changed to allow that. It is restored, and [the view is fixed](likes-without-a-revision.md).

## A directory that answered after SIGSTOP

`TestInspectionCommandsFindProblems` failed once on a loaded machine: the relay had verified a post that followed the directory's SIGSTOP, and the view had not.
A process runs until one of its threads takes the signal, so we infer that the directory still answered the relay's barrier. That was not reproduced.
The test now waits for the stopped state before it posts. Its assertions are unchanged.

## TestDamagedSpoolCostsOnlyARepair

It failed a full run with "no repository was fetched". The test cut each relay's spool file in half. A listing of the files in the failing runs showed that
the two first halves were complementary, so no frame was lost, and the view was right to fetch nothing. The test now keeps a quarter of each file, with the same assertions.

## A resolved `did:web` was forgotten

`TestHangingDocumentsOfOneHostDelayNoOther` timed out once in its setup. We first inferred that the first audit had left the account to the stream, and published its commit.
That was wrong: a first audit leaves nothing to a stream. **The product was wrong.** The periodic check forgets a `did:web` that has neither an account nor an entry, and an audit creates the
entry only after it has resolved the whole page. The account then counted as absent until the next retry, which that test postpones by an hour. Two sleeps that force this order
reproduced the timeout. An audit now retains the identities that it resolves, and the test has its first setup again.
`TestListedWebIdentityIsKeptWhileAnotherDocumentOfItsPageHangs` fails without that.

## Found with [one process per test](../decisions/one-process-per-test.md)

These runs had load averages of 70 to 500 on 32 processors.

| Failure | Cause | Fix |
|---|---|---|
| `TestRelayDoesNotDemoteAHostForTheEventsThatItsRestorePublishesAgain`, 6 of 220 | A key rotation overtook the sign-up, so the relay first accepted the next post, and had no copy of the rotation's commit. The restore rightly fenced the account. Waiting for the relay's first listing, my first guess, changed nothing. | The fixture waits until the relay has the sign-up. |
| `TestWithdrawnHandleIsInvalidAfterOneLookupUnlessTheAccountIsMoving`, always without a network | Its node dialed `alice.example.com` through the machine's DNS. By reading, it also raced with a retry after 100 ms. | Nodes of `daemontest` reach only loopback. The test stops its node's wall clock. |
| `TestWorkOfAReadDoesNotDependOnLaterWrites` | It writes 4,000 records within a read's timeout. | It runs in virtual time. |
| `TestEmptyMembersJoinARestoredOneThatStillAppliesItsLog`, once | **The product was wrong.** A starting member reads the archive and then asks its peers. If they registered the service in between, it took the archive for lost, and exited. | It reads the record again. `TestMemberStartsIfItsPeersRegisterAfterItsReadOfTheArchive` failed with the same message. |
| `TestSingleNodeOnTheDiskOfItsFormerMachineCatchesUp`, 10 of 400 | **The product was wrong.** A clean shutdown did not upload the last commits if the leadership ended before the archiver's goroutine had run. I first blamed the one second that a start waits for the archive; the logs showed no such wait. | Any member that has led flushes. 0 of 600. No test forces that schedule. |
| `TestStoredAccountsOvertakeTheBackfillOfARateLimitedHost`, once | A stored account's repair did not start within a minute. 60 more runs passed, and each left over half of the reserved requests unused. | **Not found.** |
| `TestJetstreamCursorFromABurstSkipsNoEvent`, once, in a run of six minutes | A post did not appear on the stream within a minute. | **Not traced.** |
| `TestNewAccountThatNoListingHasReportedIsNotFetchedAfterARestart`, 4 of 50 | It could stop the engine before the account was stored. | It waits for that; 0 of 50. |
| `TestRelayRefusesAnotherRelaysCursor`, once | It subscribed before the relay was ready. | It waits for that. |
| `TestBurstIsDownloadedAboutOnceAndOnlyForOwnSlots`, once, with the race detector | The test got a quarter of a processor. Pages timed out, and were downloaded again. | None. |

## Delays at random call sites

Load and pauses stop every goroutine alike, so they rarely change an order: 1,791 single-test runs with pauses of up to 1.5 s had one failure, a slow test's timeout.
We therefore built the tests with an overlay of the runtime, which is not in the repository. It sleeps after a goroutine is started or woken, after it wakes another, and after a write.
A seed selects a share of the call stacks, from a half to a hundredth. The n-th event of such a stack sleeps with probability 2/(4+n), so rare events are delayed and hot loops are not.
The longest delay was 10 ms to 1 s. The same seed and binary repeated one failure in 4 of 48 runs.

The loops made about 17,600 runs of one test without the race detector, 2,400 with it, and 450 of the end-to-end tests, at load averages of 100 to 1,000 on 32 processors.
They did not include `internal/storage/replication`.

| Failure | Cause | Fix |
|---|---|---|
| `TestRollingRestartBehindTheSuppliedProxyFailsNoRequest`, once: nginx saw a reset | **The product was wrong**, by reading. A stopping node closed its listener 150 ms after refusing new connections, whether or not it had accepted the earlier ones. | It waits up to 3 s while a request is unread. `TestShutdownAnswersARequestThatIsNotAcceptedYet` failed with the same reset. |
| `TestLateCommitIsReplayedOrListedAndSuperseded`, 2 of 8 | The relay lacked a commit that the view had. We infer that the view, which had just started, fetched it from the host. | This test and two like it wait for the relay too; 0 of 36. |
| `TestReadsIncludeOwnWrites`, 2 of 12 | Its only read preceded the new view's first listing of the host, and rightly got 503. | `viewtest.Start` waits for that listing, also for the tests of the user commands. |
| `TestFillOvertakesAPausedMember`, 1 of 10 | The hedge arrived before the first attempt, so the test paused the wrong member. | The test fixes the ranking. |
| `TestOneLocalWitnessPassesBarriersAndEveryOneMustSeeAChange`, 1 of 9 | A poll of the witnesses had failed, probably during the restarts, so a change was refused. | It waits until one change is accepted. |
| `TestJetstreamCursorFromABurstSkipsNoEvent`, once, after six minutes | Each of its 100 waits replayed the whole feed. It was at about its last one. | It waits with a live subscription: 47 s of CPU time instead of 102. |
| `TestStoredAccountsOvertakeTheBackfillOfARateLimitedHost`, 4 of 80 | A log of the requests showed head checks of accounts that the backfill had just stored. They have a repair's priority, and used the reserve. By reading, a listing that overlaps a download requests one, and the test's audit lists continuously. | The backfill comes from one listing, and the proxy answers no later one; 0 of 108. The product is unchanged, so such checks can still use the reserve. |
| `TestActivationAdoptsTheCommitsThatARelayAcceptedBeforeTheMove`, 1 of over 100 | The relay's stream delivered nothing for seconds, so it fetched an export and did not retain the commit. | **Not traced.** |
| `TestOldStateCatchesUpFromCopiesAndReplicasResume`, once, with the race detector | It needs 150 s of CPU time and had one processor, so requests timed out. | None. |
| A test of `test/peers`, once | The reference PDS took over a minute to start, at a load average of 700. | None. |

Three changes to the harness come from reading, not from a failure. Each test process has its own network namespace, because another could take the ephemeral port of a server that it has stopped.
Compilers run under `nice`. `go.mod` ignores `node_modules`, which npm changes while `go vet` walks the tree.
We rejected a memory file system for the tests' data: the slowest of 1,579 syncs took 97 ms at a load average of 230.

### The simulation's seeds depended on the environment

`TestSeedRepeatsExactly` compares two runs with the same environment, so it could not show this. A seed that passed before a submission could take another schedule in CI.

| Difference between two runs | Seeds with another trace |
|---|---|
| 70 more environment variables | 6 of 24 |
| The child inherits no variable; another checkout and temporary directory | 6 of 40 |
| The child also cannot read its binary's path, which protobuf does at initialization | 0 of 40, and 0 of 16 with the race detector |

Both shifted heap addresses, which order the maps that have pointer keys. The last row also varied `GOFLAGS` and the number of processors.

## A test in virtual time that was a random sample

`TestClientsThatRetryAtOnceLeaveMostOfTheGoodput` failed one whole run. It uses virtual time, so the loops above had run it rarely. But the gate refuses at random: in 600 runs its goodput was 0.70 to 0.94
of the capacity, and in 16 it was below the limit of 0.75. The limit now applies to the median of 11 runs. That is weaker for a single run, which the gate does not guarantee. A fixed seed would only have hidden the spread.

It failed the next whole run too, and so did `TestQueuedWriteOfADisconnectedClientIsNotCommitted`. That one waited until its blocking goroutines had started, not until they were in the scheduler's queue, so its write could
overtake them. It failed 2 of 150 runs under load, and none of 400 after the fix. A loop of 25,077 runs of the 1,519 shortest tests found no other failure.
