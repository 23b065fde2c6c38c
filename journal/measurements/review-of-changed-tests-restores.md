# A review of the tests that changed with restores and object stores

Checked by an independent model reviewer who wrote none of them, by reading the differences from 2ed7ce04.
The fixes to restores to a time, object stores, unmounted volumes, rehearsals and large imports deleted no test.

| Test | Change | Verdict |
|---|---|---|
| `TestRestoreStopsTheFormerServiceAndKeepsItsLastCommits` | The store holds the fence until the former service has exited. A new assertion requires a whole lease between the claim and the fence. | As strict for the restore. It no longer requires the former service to stop within that lease, which depended on the machine's speed. |
| `internal/platform/archive/archive_test.go` | Two new tests | No existing assertion changed. |

One new test depends on real time: `TestRestoreFromACopyOfTheArchiveLeavesTheRealHostRunning` needs the real host to answer within the product's own timeout of 2 s.
