# Reading a viral post

## Problem

In `workloads/viral-thread.yaml` one post gets 1,500 likes, 200 replies and 1,000 reads a second. At bbd5010 each read
rendered and compressed up to 1,000 replies. The query node grew to 7 GB with a cache of 4 GiB, and refused unrelated reads.

## First guess: the size of the page

51e34c1 gave a thread a page of 50 replies with a cursor, [shared its compression](response-compression.md), and charged
reads by their time. On a machine with a load of about 100, 21% of the hot reads and 24% of all `getLikes` still failed,
while the node used one of its four processors. So the cost of a read was only one cause.

## The second cause: a read that never finishes

A read is assembled again after each fill, against the newest state. If a fill takes longer than the gap between two
replies, every assembly finds a new reply whose post is not cached. The read repeats until its timeout of 10 s, and such
reads take every turn for fills. On a quiet machine a fill takes about 1 ms, so bbd5010 passed two runs of three there.

| Option | Verdict |
|---|---|
| Build the new post from the change feed | Not built. The feed has the record, but neither the author's profile nor the likes that preceded the post in another partition. |
| Hold the feed until new replies are loaded | Not built. Every commit's freshness would wait for a fill, and a fill waits for the feed. |
| Cache the rendered page for some milliseconds | Breaks minimum revisions. |
| Omit every item that arrived after the read began | Wrong if the response shows that author elsewhere at the new revision. |
| Omit them, but assemble again with an item whose repository the response uses | Chosen (`cache/late.go`). The viewer and the accounts of minimum revisions count as used. |

A list of under 50 items is exempt, so that its length equals its count within one response. One account that writes
faster than fills complete can still delay readers of its own records.

No rendering is shared as a whole. Posts and profiles already are fragments, and the viewer's state is interleaved with them.

## Results

`viral-thread.yaml` on 16 quiet cores with 4 for the query node, three alternating runs, in the viral window:

| | bbd5010 | c9c43ef |
|---|---|---|
| Failed reads | 3,389, 0, 0 | 0, 0, 0 |
| Read p99, ms | never, 11.4, 11.4 | 5.8, 5.7, 5.9 |
| Freshness p99, ms | 1,823, 42, 42 | 40, 39, 39 |
| Cores of the query node (1.1 to 1.2 before the window) | 3.47, 2.43, 2.43 | 1.49, 1.42, 1.49 |
| Its peak memory in the run, MB | 6,762, 6,990, 6,897 | 1,988, 1,538, 1,590 |
| Mean hot response, compressed | 54 KB | 6 KB |

On ten machines of 8 cores (42e4669; three query nodes, two partitions, 40,000 accounts), a post got 5,000 likes, 500
replies and 20,000 reads a second for 28 s, beside 4,500 other reads and 2,000 commits. No read failed, in one run.
The three load generators saw a p99 of 13.6, 25.3 and 14.4 ms before, and of 21.8, 40.3 and 21.8 ms during it, hot reads
included. Timelines had 16.1, 33.0 and 14.9 ms over the whole run. Reads waited for 0.5 fills on average.

Both were repeated with the present encoder and HTTP server (about d35fb5b). `viral-thread.yaml` passed three runs with the whole network on 8 cores: no failed read, a read p99 of
31, 18 and 19 ms in the viral window, and at most 2.2 GB. The large post ran once, on 20 query nodes beside 104,000 other reads/s and 8,000 commits/s. No read failed, and
the p99 went from 24.6 to 31.8 ms, hot reads included. That is an easier test than the one above, since each node had fewer hot reads.

## Admission

The gate of [read-overload](read-overload.md) counted requests, and a read finished without a turn once it had waited
for a fill, which nearly every hot read did. Each assembly now takes a turn of the node's [scheduler](scheduler.md).
The tenant is the verified viewer, because a host proxies many from one address, and otherwise the address. The price:
the queue is served newest first only within one tenant, so under overload by very many viewers, successes can wait up to
1 s too (reasoned).
