# Independent check of archived commits under faults

A model-run tester who wrote none of the checked code recorded clients' requests, responses and stream events, and checked them against a model. It then wrote the three fixes below.

Each run had about 27 processes, SeaweedFS as the archive, three hosts with `--archive-commits sync`, 40 accounts, 40 offered commits/s, 25 reads/s, and 40 to 80 s of random faults, three or four at a time.
The checker draws new faults for each run, and found its 7 planted errors in each. The machine had 32 shared cores and a load average of 70 to 260, so the runs show nothing about speed.

**No completed run lost an acknowledged commit, and every network converged.**

| Run | Main faults, mostly beside pauses, partitions and faults of the archive | Commits | View responses | Violations |
|---|---|---|---|---|
| 1 | All disks empty or old, also in an outage; a majority empty; a spare | 1,531 | 2,711 | 2 A, 3 B |
| 2 | 48 power losses on loop devices, reboots, late uploads | 1,866 | 1,625 | None |
| 3 | A rolling upgrade from 2ed7ce04, with old and empty disks, reboots and spares | 2,175 | 2,883 | 1 D, 1 E |
| 4 | Five members, 4 spares, old majorities, faults during recoveries | 2,026 | 3,043 | None |
| 5 | All disks of a directory, a host, a relay or a view; spares | 2,050 | 2,747 | 3 A |
| 6 | 30 power losses, mixed disks, rolled-back minorities, replaced members | 1,986 | 2,688 | 2 B |
| 7 | 11 losses of all disks | 2,187 | 2,997 | 1 B, 1 C |
| 8 | 10 losses of all disks | 1,900 | 2,967 | None |
| 9 | 6 losses of all disks, 6 rolled-back minorities | 2,190 | 3,030 | 1 A |
| 10 | As run 1, without spares | 1,876 | 2,811 | 12 C |
| 11 | As run 1 | 1,646 | 2,943 | 1 C |
| 12 | As run 9 | 1,332 | 2,919 | None |
| 13 | Restores of running hosts, and power losses | Stopped | | F |
| 14 | As run 13, with the checker corrected, and no fault of the archive | 828 | 1,222 | 1 C |

Runs 1 to 6 used e804ca80. Runs 7 to 10 used a slightly later build that also logged each fallback to standard methods. Runs 11 to 14 had the three fixes.

| Violation | Cause |
|---|---|
| A: a view met the minimum revision of a lost write | [A bug](../bugs/outage-of-a-host-hides-its-lost-revisions.md), now fixed. The log proved that cause in run 9. Runs 1 and 5 had no such log, and fit it. |
| B: a published commit is not in the final repository | Within the promise. Each was published by its host within 0.3 s of the start of an outage of the archive, and every disk was then lost. No client got an acknowledgement. |
| C: a repeated create undid a delete | The stated limit of writes without a request ID. In the two cases that were traced, both requests were in flight together for 2 s or more. |
| D: a search missed a post during a key rotation | That view still ran 2ed7ce04. It was not traced further. |
| E: a spare replaced no member in 90 s | Other faults delayed the addition of the spare until 17 s before that limit. Alone, a spare of either release took 24 s. |
| F: a host exited with a corrupt Raft log after a power loss | The checker had moved the restored directory to another file system without a sync. With that sync, power losses 1 and 3 s after a restore did no harm. |

## Other tests

| Test | Result |
|---|---|
| A directory, a relay, a view and a host restart at once: single nodes or groups, SIGTERM or SIGKILL, with or without a reboot, and with the archive up, down at the start, or down before the stop | All 24 became ready, and kept every post. Without a reboot they served reads during the outage. |
| A paused member of a directory during an outage of the archive | [Reads failed](../bugs/paused-member-stops-a-directory-in-an-archive-outage.md). Fixed. |
| A store whose writes take 6 s | [Every retry was applied](../bugs/slow-store-applies-every-retry.md). Fixed. |

Neither run 3 nor a reading of the time entries, start fences and request tags showed a command that members of 2ed7ce04 apply differently.
