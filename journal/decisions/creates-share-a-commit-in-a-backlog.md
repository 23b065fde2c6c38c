# Creates share a commit while a host has a backlog

## Problem

`host-retry-storm` pauses a group for 8 s at 4,500 writes/s, and requires normal service 10 s later. That takes 8,100 writes/s from a leader with two processors, which committed 5,500.
Its profile during the backlog was as flat as at any other time: the signature 15%, applying 8%, the archive 8%, and nothing else above 5%.
I had expected thousands of connections and their stacks to matter, but the clients' pool has 1,024.

## Options

| Option | Result |
|---|---|
| Refuse the backlog | [Tried before](../bugs/writes-behind-a-pool.md): the writes return, or fail where they now succeed late |
| Cheaper steps | A dozen changes of about 1% each |
| **Fewer commits for the same writes** | Writers are uneven, so the requests that wait together often belong to one account |

A create that would wait for a processor joins one of its account that already does. The batch closes when its turn comes, so no write waits longer. It applies only while over 64 accounts wait:
at ordinary load each create keeps its own commit. A batch has at most four, because relays and views take a larger commit for bulk work. Any rejection that one part may have caused
sends each part back by itself, as for deletes. Two creates with one key or one request ID never share a batch, since the check for duplicates looks only at earlier commits.

## Result

On eight cores of a VM with a load average of 190 to 480, where a saturated process got 0.83 of each processor:

| `host-retry-storm`, unchanged | Backlog gone after the pause, s | Failed writes in the window that must be normal | Result |
|---|---|---|---|
| Before, two runs | Over 32 | 0.55%, 0.58% | Failed |
| With shared commits, one run | About 20 | At most 0.01% | **Failed** on p99: 2.6 s |

The capacity rose from about 5,500 to 6,500 writes/s, by the backlog's decline. Whole processors would give 7,800 (calculated), which is still just short.

`host-pool-overload` gained nothing: 3,260 against 3,270 writes/s, side by side. Once it refuses writes, at most eight accounts wait. **It failed there with and without every change of this series**,
because the workload assumes a processor that commits 4,700 writes/s, and the earlier version reached 2,600. `host-overload` failed once, with a p99 of 509 ms in its last window and no failed write there.
None of the three was run on an idle machine.

## Waiting for each other

With `sync` commits and two processors for each member, the storm still ended 1 s late. Only a quarter of the pool's 1,024 writes waited for a turn, for about 35 ms, so few met another of their account.
Now, once an excess has lasted for 500 ms, the batch of an account with a load above 32 stays open for 200 ms, or until it has four creates. The shedder does not count such a batch, so lingering ends with the real queue.
A shorter excess, as after a garbage collection, delays nothing.

| `host-retry-storm`, unchanged; one run each on a shared VM | Writes per commit in the backlog | Best writes/s | Normal after the pause, s | Failed writes | Result |
|---|---|---|---|---|---|
| Before the cheaper requests | Not recorded | 8,300 | 12 | 15 | Failed |
| With them | 1.19 to 1.26 | 9,000 | 11 | 41 | Failed |
| **With lingering** | 1.34 to 1.37 | 9,700 | 8 to 9 | 0 | **Passed** |

The VM's speed explains part of the last step: before the pause, the leader used 1.3 cores in that run, and 1.5 in the one above. My model had predicted 1.6 writes per commit.
A second run passed with no margin: it was normal after 10 to 11 s, and 5 writes timed out before the window. So a slower machine still fails. Tested by `TestOnlyABusyAccountsCreatesLingerAndOnlyInALastingExcess`.
