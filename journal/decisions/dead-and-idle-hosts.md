# Dead, idle and rate-limited hosts

## Problem

The public directory has named about 21,000 hosts, of which about 3,300 answer. Measured against mocks, a view sent:

| To | Requests |
|---|---|
| 3,000 idle standard hosts | 1,500 a second, a third of them for an extension that the host had refused |
| 21,000 dead hosts | 1,065 a second, and 0.84 cores. They also kept the host table full, so that every account that was not stored gave 503. |
| A standard host in a backfill | 3 for each account |
| A host that withholds 500 exports | 150 a second, without end |

## One rule: a total rate, not a rate for each host

A backoff for each host still grows with their number: 20,000 hosts at one attempt a minute are 333 a second. So each kind of periodic request has one
schedule for the node, from which a host reserves its next time: 25 sweeps, 10 retries of long outages, and 8 probes of dormant hosts a second. With few hosts the schedule is
empty, and nothing is slower than before. The cost is the time to notice a lost final commit on a standard host, which docs/limits.md states.

A host that nobody has ever reached leaves the table after 30 s. It then costs a map entry and a key in the checkpoint, instead of two goroutines and a visit
in every pass over the hosts. A restart does not dial it again.

## When is a host gone?

An account that was never fetched gives 503, since it may exist. That must end, or every reply to it is marked for good. But a view that was rebuilt during a
short outage must not report the host's accounts as absent. The relays tell the two apart: they list the hosts that have had accounts.

My first rule counted a relay without `listHosts` as one that lists nothing. A recorded scenario with such a relay then got "not found" after a rebuild, where it expected 503.
Those hosts now become dormant and stop marking other reads after 30 s, but their own accounts stay unavailable for 24 hours.

A relay that has lost its disk too [lists nothing either](../bugs/empty-view-trusts-an-empty-relay.md).

## One request for each repository

A listing has the status and the revision, and the export has the signed head. So an unknown, active account goes straight to its export, with the listed revision as
a lower bound. Any failure continues with the usual three steps, because a mirror's `RepoNotFound` says nothing about the account. I first planned to keep the
response of the head step open for the snapshot step. That needed a download that outlives its job, where this needs one assignment in the state machine.

The state of a rate limit moved from the repair queue into the node's HTTP client. The reference host has a second quota for exports, and one state flipped between the two.
And with one request for each account, the lookups of `.test` handles would have used up the smaller quota, on which takedowns depend.

## Idle Mumble hosts

| Option | Result |
|---|---|
| Hold the listing open with `waitMs` | A fifteenth of the requests. But a pending request proves nothing: a host that hangs or is cut off looks idle for 30 s, and both staleness and the 503 for its new accounts depend on noticing that. Not built. |
| List an idle host every 8 s while a stream is connected (chosen) | A quarter of the requests. It costs no detection time, because a commit that no stream delivers is fetched only once it is 10 s old. |

The cost still grows with hosts times consumers. The gateway of a partitioned view lists every 2 s, as before.

## Measurement

One view of one process, with 3,000 mock hosts of one account, one of 7,000, and 20,000 addresses that refuse connections. The mocks have the reference's limits. One run, on a shared machine.

| Figure | Result |
|---|---|
| Ready | Between 32 and 47 s after the start. Until then it dialed dead hosts 1,800 to 2,000 times a second, on 1.5 to 2 cores. |
| 429 responses | 0 of 35,257 |
| Idle, over four periods of 30 s | 53 to 71 requests a second to the small hosts and 8 to 11 dials of dead ones, on 0.10 to 0.13 cores |
| Three takedowns, two on the large host while its backfill waited for the next window | 0.02 s each |
| The large host's first window | 4,804 exports of the 6,000 that it allows |

## Tests

`TestBackfillOfAStandardHostStaysWithinItsLimitsAndYieldsToATakedown`, `TestRefusedExportsAreRetriedAtOneRateForTheirHost`, `TestIdleAndDeadHostsGetFewRequests`,
`TestDeadHostStaysUnconfirmedInAnEmptySinkUnlessARelayListsItsHosts`, `TestRequestsIdentifyTheirNodeAndRecordEachQuota`.
