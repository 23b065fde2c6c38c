# A host's changes wait for the archive unless they say otherwise

**Problem.** A restore can recover signed commits from relays, and nothing else. Under the former design each kind of state needed its own carrier, and each endpoint
had to remember it: read state, reports and blobs had none.

**Where the decision is made.**

| Option | Result |
|---|---|
| Each endpoint calls an archived variant | The fault that this replaces: forgetting it is silent. |
| Derive it from the keys that a command writes | Sessions and credentials are in one row, and a new table would need a rule anyway. |
| Wait for every command, commits included | 32 ms instead of 1.2 for each write with a store that takes 30 ms, and no writes during an outage. It is `--archive-commits sync`. |
| A field of the command, whose zero value waits | Chosen. Only commits and staged rows bypass `Store.Execute`. |

Two exceptions name themselves. `Recoverable` is for sign-ins and refreshes, a restore's own steps, cursors, garbage and the fence that follows from the directory. `AppliedFirst` is
for what only restricts: a takedown, and the end of a session, whose access token a restore would revive. A change of sessions that alters anything else is refused.

**What waits with it.** A change held the account's mutex until it was applied, and a commit takes that mutex with a processor's ticket in hand, and again before its response. A change now holds
a separate read-write lock, and a commit that finds it taken returns its ticket first. The first guess was that such commits would otherwise hold every processor. They would not:
the test passes without that step, because the scheduler gives out a blocked processor again after one or two ticks of 5 ms. Returning the ticket only saves those.
Waking the waiters through a channel was rejected, because a stream of changes could then starve a commit.

**Orders that needed thought.**

- The fence of a departed account must not wait, or an outage would let the host acknowledge its writes. The same command stores the key for a return, so
  `getRecommendedDidCredentials` waits for the archive before it reveals that key.
- A sign-up must publish its identity before its account, so that the first event can be resolved. It first sends an empty command through the archive. A failure
  after that leaves an identity whose key has signed nothing, as a crash always could. Storing a hidden account first would cost the same two uploads, and add a phase and its cleanup.
- The second step of a key rotation could be derived from the directory, but it signs a commit with the new key, and a restore would then lack more than a suffix of plain commits.
  It waits. So an outage that begins between the two steps stops that account's commits until it ends.
- A takedown waits for a change of the same account that is already in flight, for at most 5 s at the start of an outage. Later changes fail at once.

**Measurements.** `go test ./internal/host -run '^$' -bench ArchiveLatency -benchtime 40x -count 3`: one client, an in-memory store with a delay, on a shared 32-core machine under other load.
The range is of three runs, in ms.

| Store's delay | `createRecord`, async | `createRecord`, sync | `putPreferences` | `createAccount` without a password |
|---|---|---|---|---|
| 1 ms | 1.3 to 1.6 | 2.9 to 6.8 | 2.7 to 3.3 | 10 to 15 |
| 30 ms | 1.1 to 1.8 | 32 to 33 | 33 to 35 | 66 to 68 |

The commit path without an archive, before and after this change and the two that restructured the account's state and guards, took 224, 232 and 243 against 235, 237 and 240 µs of CPU
for each commit (`BenchmarkSaturation` in `test/hostcost`, 5,000 accounts, 2 processors, 8 s, alternating, at a load average of 50). That is within the noise of such a machine, and excludes only a large cost.

**Tests.** `TestUnreachableArchiveRefusesUnrecoverableChanges`, `TestCommitsSessionsAndRestrictionsContinueWithoutTheArchive`, `TestPendingChangeDelaysOnlyTheCommitsOfItsAccount`,
`TestSynchronousCommitIsAcknowledgedOnlyOnceArchived`, `TestSessionChangeCannotBypassTheArchiveForOtherFields`.
