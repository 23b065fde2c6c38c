# What the fixes of full disks and clients' budgets cost at the peak

Several fixes that were each cheap once made `peak-short.yaml` five times as slow. So I compared b3ba5c42 with da2bb20c, which has the reservations of disk space, the clients' turns, the relay's
archived cursors and the search for a thread's root. They ran alternately on an otherwise idle VM with 32 cores of an AMD EPYC, three times each. No request failed, and no answer was wrong.

| | b3ba5c42 | da2bb20c |
|---|---|---|
| Freshness p99, ms | 381\*, 201, 134 | 183, 276\*, 116 |
| Write p50, ms | 32, 20, 18 | 19, 23, 18 |
| Read p99, ms | 76, 27, 20 | 19, 36, 16 |
| A host's CPU time for a commit, µs | 865, 860, 825 | 845, 856, 823 |
| A relay's | 150, 142, 137 | 140, 143, 142 |
| A view's | 349, 352, 337 | 345, 345, 340 |
| A view's for a read, µs | 552, 558, 534 | 547, 546, 539 |
| Time that the VM waited for its host's processors, s | 320, 12, 145 | 54, 329, 18 |

\* The load generator was late, so the run failed.

No difference exceeds that between two runs of one version. The workload has no fault, replay or deep thread, so it does not show the costs that the bugs' own entries state for those.
