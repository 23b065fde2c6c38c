# The peak load after the overload redesign

## Problem

The [scheduler](../decisions/scheduler.md), deferred bulk commits, readiness per host, merged deletes and the new read path all affect
`workloads/peak.yaml`. It must still meet its thresholds.

## Runs

`mumble bench --workload workloads/NAME.yaml`, unmodified, on virtual machines with 32 cores. Each version used its own load
generator. C and D ran in sequence on one machine; A and B each had another. vCPU wait is the total time for which the virtual
processors waited for the hypervisor's, including set-up.

| | A | B | C | D |
|---|---|---|---|---|
| Workload | `peak-short` | `peak` | `peak` | `peak` |
| Commit | bdb5f63 | 49f2809 | bbd5010, the first release | fedf72b |
| Result | Passed | **Failed** | Passed | Passed |
| vCPU wait, s | 111 | 1,091 | 17 | 5 |
| Generator lag p99, ms | 5.0 | 182 | 5.6 | 6.2 |
| Creating accounts, loading, waiting for the views, s | 23, 81, 4.5 | 23, 95, 6.2 | 19, 64, 4.3 | 20, 63, 3.9 |
| Commits/s | 8,118 | 8,135 | 8,136 | 8,136 |
| Reads/s | 20,916 | 20,767 | 20,872 | 20,872 |
| Freshness p50, p99, ms | 34, 99 | 40, timeout | 32, 124 | 35, 149 |
| Write p50, p99, ms | 5.1, 20 | 7.1, 461 | 3.0, 20 | 5.6, 26 |
| Read p50, p99, ms | 1.5, 18 | 2.6, 4,874 | 1.4, 19 | 1.6, 31 |
| Failed writes, reads, probes | 0 | 0; 30,720; 1,041 | 0 | 0 |
| Wrong answers | 0 | 0 | 0 | 0 |
| Cores of hosts, relays, views | 6.2, 3.7, 11.9 | 6.3, 3.4, 12.3 | 7.0, 3.7, 11.1 | 6.3, 3.6, 12.3 |
| Mean response, KB | 20 | 21 | 23 | 21 |

## Conclusion

The thresholds hold on an uncontended machine, so no code was changed. In the one pair of runs, views use 11% more CPU time than
in the first release, hosts 10% less, and the median and p99 latencies are higher. One pair gives no range, and the differences
were not profiled.

## The failures

B's generator lag exceeded the 10 ms above which the report marks latencies as not measured. All failed probes were on `view-0`,
which has the most readers. They and 99.8% of the failed reads were in the first 61 s, for 50 s of which only 15,000-18,500 reads/s
succeeded. The view then recovered under the same load, and all repositories converged. The probable cause is the vCPU wait, because
the workload leaves only about five cores idle. The first release was not run under equal contention, so whether it tolerates
that better is unknown.

An earlier run of `peak-short`, on a shared machine with a load average of about 150, ended during set-up after 300 s. The wait for
the views advanced by 350 accounts/s, and the last response was a 503. The first guess was that the scheduler's limit on background
classes slows the loading of a population. On an uncontended machine it does not: C and D need the same time.

## After search, storage turns and late announcements

The conclusion above no longer holds. These six runs alternated on one virtual machine with 32 cores, in this order. 46437e4 is the first release's code. Its report does not
apply the limit on the generator's lag, which two of its runs exceeded too.

| | 46437e4 | 0df01cc | 46437e4 | 0df01cc | 46437e4 | 0df01cc |
|---|---|---|---|---|---|---|
| Workload | `peak-short` | `peak` | `peak-short` | `peak-short` | `peak-short` | `peak-short` |
| Result | Passed | **Failed** | Passed | **Failed** | Passed | **Failed** |
| vCPU wait, s | 238 | 458 | 622 | 543 | 394 | 208 |
| Generator lag p99, ms | 11.8 | 25.8 | 10.7 | 21.1 | 9.2 | 17.4 |
| Freshness p50, p99, ms | 37, 215 | 66, 1,019 | 48, 200 | 75, 440 | 43, 163 | 61, 927 |
| Read p50, p99, ms | 2.0, 41 | 5.3, 4,424 | 2.8, 41 | 5.9, 328 | 2.4, 27 | 4.7, 973 |
| Write p99, ms | 28 | 100 | 37 | 73 | 31 | 71 |
| Failed reads | 0 | 11,194 | 0 | 0 | 0 | 263 |
| Cores of hosts, relays, views | 6.8, 3.8, 10.8 | 6.9, 3.5, 12.0 | 6.5, 3.5, 11.0 | 6.8, 3.4, 12.3 | 6.6, 3.5, 10.9 | 6.9, 3.5, 12.3 |
| Memory of the views, GB | 19 | 40 | 19 | 31 | 20 | 30 |

No run had a wrong answer, and all repositories converged. Contention does not explain the difference: the last run had the least. The hosts' writes and the generator slow down too, so the
machine as a whole is probably saturated by the views' extra 12%. [Search](../decisions/search-index.md) accounts for about that much. [Storage turns](../decisions/scheduling-storage.md), the double weight of live commits and
the larger heap are the other suspects.

One pair of `peak-short` runs at eb3565d's daemons, on another and faster machine with 32 cores, passed. So the regression needs a machine without spare processors,
and indexing terms alone costs the views 11%. The first release was not run there.

| | Cores of hosts, relays, views | Freshness p50, p99, ms | Read p99, ms | Generator lag p99, ms |
|---|---|---|---|---|
| Unmodified | 5.3, 2.9, 9.4 | 25, 40 | 5.6 | 1.3 |
| Indexing no terms | 5.3, 2.9, 8.5 | 24, 36 | 5.2 | 1.2 |
