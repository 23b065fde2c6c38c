# Catching up, and a view that lags on a small disk

One view on four processors of a shared AMD EPYC VM, with data in memory. **Other work took up to a third of those processors, and that decides more than the version does.** No run had a wrong answer.

## `purge-and-catch-up-half.yaml`

4,000 commits/s and 16,500 reads/s. The speed is the commits applied from the directory's return until the backlog is empty, over those that arrived meanwhile. The last eight runs are in the order of time.

| Version | Speed | Idle processors | Repositories fetched | Read p99 in the catch-up, ms | Purge p99, s | Read p99 in the purge; before it, ms |
|---|---|---|---|---|---|---|
| f04093a9 | 2.8 | not recorded | 19 | 319 | 11.1 | 33; 44 |
| New, with a bound of 20 ms | 3.3 | 0.2 | 1 | 384 | 0.86 | 38; 7 |
| New | 3.8 | 0.2 | 0 | 54 | 2.0 | 34; 17 |
| 2ed7ce04 | 2.6 | 0.1 | 15 | 75 | 4.5 | 35; 11 |
| New | 4.2 | 0.4 | 0 | 38 | 0.71 | 21; 39 |
| 2ed7ce04, on a quiet machine | **5.6** | 1.0 | 218 | 22 | 0.13 | 9; 4 |
| New | 3.2 | 0.6 | 0 | 49 | 0.07 | 10; 5 |
| 2ed7ce04 | 2.4 | 0.4 | 123 | 63 | 3.1 | 31; 7 |
| New | 4.1 | 0.8 | 0 | 26 | 0.42 | 19; 11 |

No read failed in those. The new version never ran on an equally quiet machine. Without the purge, it had 2.9 and 4.5, and 2ed7ce04 had 3.5 and 3.0. These differences do not show whether f04093a9 is slower than 2ed7ce04.

## Where the time goes

| Per commit, before the changes | µs |
|---|---|
| Proof, signature and preparing the writes | 26 |
| The engine and the audit | 25, of which 5 have since been removed |
| Applying and storage | 18 |
| Fills | 14 |
| Feed and cache | 12 |
| All, with the runtime | about 100 |

**The limit** is the processors that reads leave: 2.5 of four at 100 µs are 6 times the arrival rate, and 1.6, which is what the view usually got, are 4 times. The relays need the first second to resume.
**The goal of 5 is missed** by that. The view then computes nearly all the time that it gets. The last commits are those of the busiest accounts, which the fair queue puts last.

On 33 machines, the relays caught up on an outage of 30 s within 10 s once [their disks no longer stopped them](../bugs/relay-on-a-small-disk-stalls.md), against over 20 s before. A view of one process then
applied 19,000 commits/s beside 8,000 arriving, in two samples of 10 s that both include time without a backlog.

**Single deletes miss their 10 s there**: 31 s at p99 in the slowest view. It had 14% idle time, and its reads were already above their threshold, so its workers were rarely promoted. They waited for the scheduler three quarters of the time.

## A load that outruns the relays' retention

A view on one processor with 5 GB of free disk, while 1.1 million records are loaded. One run each.

| Relays' retention | Version | Repositories fetched | Honest relays demoted |
|---|---|---|---|
| 128 MiB | 2ed7ce04 | 2,212 | 2 |
| 128 MiB | New | 0 | 0 |
| 64 MiB | 2ed7ce04 | 3,265 | 2 |
| 64 MiB | New | 61, for 224 frames that were trimmed before they could be copied | 0 |

## Other cases

- `distant-bulk.yaml` passes, with a purge p99 of 1.3 s and no commit fetched from a host. Its delay is a proxy's, so it does not show [a TCP window](../decisions/stream-lanes.md).
- A view that was killed for 14 s refused reads for 5.3 s after its start, and 2ed7ce04 for 5.6 s. It used 3.7 processors, and spent 4.3 s on the backlog. It cannot answer sooner after a power loss:
  its disk may be an old copy, and a revision must never decrease.
