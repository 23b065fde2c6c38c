# Changed tests of full disks, groups and the operator's tools

These changes since b3ba5c42 were checked by an independent model reviewer who wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `TestFullDiskOfAFollowerRefusesWrites`, now `...OnlyIfTheGroupNeedsIt` | One full follower no longer stops a group. | As strict. It still requires 507, a read, a deletion and readiness once the group needs that member, and now also writes while it does not. Its end frees the disk instead of stopping the member; the first phase covers a majority with space. |
| `TestWritesStopInTheOrderOfTheirFloors` | It passes a closed `stopping` channel, and measures the reserve in bytes after 1 s of virtual time instead of 10 ms. | As strict: the same order of failures. Allocated bytes are more exact than a count of files. |
| `TestRetentionAboveTheDiskNeverFillsItAndReportsExpiringEvents` | Its disk in memory no longer subtracts a reserve. | As strict: the guard sees the same available bytes, and no assertion has changed. |
| `diskspacetest.Disk` | `Preallocate` respects the capacity, and a write may use preallocated blocks. | Closer to a real disk. It had a race, which is fixed (below). |
| `TestSuppliedProxySendsARetryToAnotherHostMember`, now `TestSuppliedProxySendsNoRequestToANodeThatHangs` | The mock hangs on every request instead of only on a write. | Stricter for a paused node: none of 80 requests may hang, for views too, and each write arrives once. **Weaker** for a member that answers `/healthz` and hangs on writes, which can now get the retry too. Not restored: the probe needs a hash instead of round robin, and round robin kept that promise only while no other client sent a request. |
| `startProxy` | It loads a second copy of the file. | Stricter |
| `TestKnownIssueBriefHangOfAHostMakesOtherNodesStale` | An ordinary test | As strict: the same inputs and condition |
| `TestReleaseArchive` | It also checks the manual's links. | Stricter |
| `readRelayRecord` | One more flag is defined. | Unchanged for its callers |
| `TestAuditLogNamesADisabledInviteCodeByItsFingerprint` | New in this range. It lost its check of creations together with that behavior. | No earlier test is affected. |
| The deleted scripts of `test/knownissues/operations` | Each fixed bug has a Go test. | As strict for the blocked disk, both copies of `nginx.conf`, the paused node, `status`, the dashboard, `subscribers`, the email, the split, `trace` and the shared secret. The two waits of an `async` host are not fixed: `docs/unpreventable.md` lists them, with tests. |

## Intermittent failures

The new tests of these packages ran about ten times each at a load average of 80 on 32 cores.

`TestErasureFreesADiskThatAnotherProcessHasFilled` timed out in 3 of 7 runs on tmpfs, and in none of 24 on ext4. `Disk.Fill` took space that a concurrent `Preallocate` had just been granted, so the simulated disk
was overcommitted by up to 48 MiB. With a lock around both it passed 40 of 40 runs on tmpfs.

`TestErasureOfFlushedValuesHasReservedRoom` failed in 5 of 91 runs beside other tests on two processors. That was [a bug of the reserve](../bugs/reserve-is-too-small-for-an-erasure.md), and the test now waits for a larger one.
