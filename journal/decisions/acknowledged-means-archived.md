# A commit is acknowledged only once it is archived

**Problem.** A host acknowledged a commit up to a second before the archive had it, and throughout an outage. Independent tests found [seven losses and wrong answers](../bugs/commit-acknowledged-before-it-is-archived.md)
that start there. Each recovery from relays and views had needed another wait or special case, and the manual listed what remained as limits.

**Decision.** `--archive-commits sync` is the default, for single nodes and for groups. Three alternating runs of `peak-short.yaml` at 2ed7ce04, with 48 nodes and the archive on one disk:

| | `async` | `sync` |
|---|---|---|
| Freshness p99, ms | 545 (a disturbed machine), 97, 134 | 193, 181, 178 |
| Write p50, ms | 11, 6, 6 | 23, 25, 25 |
| Host CPU per commit, µs | 777, 812, 804 | 985, 990, 993 |

An outage of the archive now stops commits too.

## Refusing before applying

| Option | Result |
|---|---|
| Apply, and then wait, as `sync` did | Each retry during an outage published another copy. |
| Prepare and release each commit, like a change of an account | Not built. It needs a second entry and a second write of each commit, delays every event by an upload, and makes a takedown wait behind commits. A canceled upload would still have an unknown outcome. |
| Refuse once an upload has failed for a second | Not built. A silent store is then noticed only by its victims after 5 s, and an idle host always applies one commit. |
| A gate that any failed or overdue request closes, at which a change waits | Chosen. A brief fault delays a commit instead of failing it. |

Every member already reads the record once a second, so an idle host knows of an outage within one second, or two if the store is silent. That poll does not open the gate: the store may answer reads and refuse
writes, and a poll that hangs would keep it closed for 20 s. The uploader opens it, with a segment or, if it has none, a request of its own.

A commit in flight waits for the whole 5 s, although the failure is known after one, because its error invites a second copy. Its status stays 503, and its name is `OutcomeUnknown`.

An upload without a response after 2 s gets a second request beside it. Canceling the first instead would never finish with a store that needs 4 s for each.

## Bounding the segments

One upload is in flight at a time, so their rate was the inverse of the store's latency: 6,500 a second for one sequential client and a store in memory.

| Option | Result |
|---|---|
| A fixed interval | Not built. It delays a client that writes sequentially to an idle host. |
| Merging old segments | Not built. It rewrites the whole log, and earlier releases take a missing segment for damage. |
| A token bucket of 50 a second, with a burst of 1,000 | Chosen. Once the burst is spent, a commit waits for 10 ms more on average. A store that takes over 20 ms never reaches the limit. |

The limit now [depends on the log's rate and on the load](one-batch-for-each-segment.md).

## Measurements

One host on an S3 server in memory, with 16 clients that each wait for their response, on a shared 32-core machine at a load average of 190. One run each, at the same time.

| Requests per second | 2ed7ce04 with `sync` | With the gate and the bucket |
|---|---|---|
| Idle | 1.0 reads of the record | 1.0 reads of the record |
| Segments in the first 5 s | 185 | 174 |
| Segments from 40 to 60 s | 114 | 54, with the end of the burst |
| Commits in that time, and their p50 | 616; 19 ms | 486; 25 ms |
| Segments and commits, with 30 ms for each request | 25 and 196 | 25 and 200 |

So the bucket costs clients that wait for each response a fifth of their rate with a fast store, and nothing with a distant one.

A restore of those 4,277 segments, with 30 ms for each request, took 18.3 s, of which 3 are the lease: 280 segments a second. The times after a day at peak in [the manual](../../docs/archive.md#requests-and-size) follow from that
and from the rule for snapshots. They were not run.

A `file://` archive has no index, so a new leader reads the whole directory to find the last segment. With 500,000 files that took 1.2 s of CPU time and 115 MB. Sorting only the matching names made it 0.5 s and 40 MB.
Probing for the end instead would mistake a lost segment for it.
