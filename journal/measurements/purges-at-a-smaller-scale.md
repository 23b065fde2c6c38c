# The purges at a smaller scale

`purge-random.yaml` and `purge-contiguous.yaml` with 4 hosts and 3/8 of the accounts, rates and relay retention, so that 12 processors correspond to 32. The nodes and the
load generator had their processors to themselves, but other work shared the VM and its disk, and the same work's CPU time varied by over 10%. Each row is one run.
Times are in milliseconds and of the purge's window. "Fixed" has [the spooled backlog](../bugs/purge-outlasts-the-relays-retention.md), [the reads' shared index](../bugs/slow-reads-index-all-commits.md)
and [the pause](../bugs/slow-purge-exceeds-its-share.md), whose pages have the other runs.

| Purge | Processors | Build | Deletes p50 | Freshness p99 | Read p99 before; during | Failed reads | Generator lag p99 |
|---|---|---|---|---|---|---|---|
| Contiguous | 12 | e71e2c6 | 48 | 125 | 7.2; 20.2 | 0 | 7.4 |
| | | 65ec557 | 60 | 154 | 8.6; 22.4 | 0 | 7.4 |
| | | Fixed | 58 | 122 | 7.7; 19.7 | 0 | 6.9 |
| Random | 12 | 65ec557 | 458 | 448 | 6.5; 42 | 0 | 11 |
| | | Fixed | 16,380 | 886 | 9.6; 105 | 0 | 24 |
| | 10 | e71e2c6 | 6,513 | 799 | 8.1; 62 | 0 | 13 |
| | | 65ec557 | 14,750 | 891 | 11; 87 | 18 | 14 |
| | 8 | e71e2c6 | 46,530 | 21,460 | 40; 2,867 | 4,356 | 50 |
| | | Fixed | 31,780 | 1,444 | 20; 243 | 1 | 29 |
| | | Fixed, with relays of 65ec557 | Never | 28,340 | 158; never | 11,370 | 115 |

Only the fixed contiguous run passed, by its limit of 20 ms. A random run of e71e2c6 on 12 processors failed with a deletes p99 of 5.9 s. On 8, the hosts refused some deletes.

## What remains is a lack of processors

- In the fixed random run on 12 processors, 0.8 were idle. Hosts and relays took 4.3 for the work that took 3.8 in the row above it, and the views got 5.5 instead of 6.2.
  The purge has only what the rest leaves, so its rate varies much more than the machine's speed. In a further run, a fixed view and one with only the spooled backlog
  both had a deletes p50 of 16 s, so the pause does not explain the difference.
- In the fixed run on 8, 0.1 to 0.2 were idle. A view used 1.9 CPU seconds per second, while its turns lasted 7 to 8: for three quarters of a turn, its thread did not run.
  Its profile had no dominant entry: requests 21%, fills 16%, reading deleted records 16%, compaction 14% and verification 8%.
- Hosts take 10 to 25% more CPU time than in e71e2c6, each with its own load generator. The largest new entry of their profile is the lookup of request IDs, with 4%.
