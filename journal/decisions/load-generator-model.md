# How the load generator knows the right answer

## Problem

Every response has to be checked, at 28,000 requests/s, beside 48 daemons on the same cores, for populations of
millions, and by several generators that share no memory. Storing the population is too large: a million accounts with
85 records each take 2.7 GB at 32 bytes per record, in every generator (calculated, not built).

## Choice

- **Bulk records are functions of the seed.** A record key is a TID whose time is its `createdAt` and whose clock
  identifier is its kind. The index of a bulk record can be computed back from its key, and a post's text from
  (account, key). A URI alone therefore says whether the record should exist, what it contains and where it sorts. Any
  generator can like any account's post, because it can compute the CID.
- **Only this run's writes are stored**, with the revision at which each creation and deletion was acknowledged. A
  response states its revision, so presence is exact: present, absent, or uncertain after a timeout or a retry.
- **Two levels of checking.** Every response: status, outer structure, reported revision. A sample (0.5% by default):
  full decoding. The planted-error test in `verify` shows that each deep rule fires.
- **Final check:** every head in every view, and the listing of every written account in one view. Listing all views
  would repeat the same signed root.

DIDs are the one thing that cannot be derived, because the host generates the signing key. Shares publish theirs as
records on the first host and agree on a start time the same way. The alternatives were a coordinator process or a
shared file system; both need something that a set of bare machines lacks (reasoned only).

## What was wrong at first

- Convergence was going to be awaited with `Mumble-Min-Rev`. A view repairs awaited repositories first, so that would
  have measured a prioritized repair instead of the time to find a withheld commit. It polls `getRepoStatus` instead.
- A write that was retried on another member after a 503 and then refused with "record already exists" counted as a
  failure: 224 of 2,113 writes in one run of `replicated-quick`. The first attempt had succeeded. It now counts as a
  success with an unknown revision, and `writes_retried` reports how often a client had to retry.
- `replay-quick` required all 40 damaged repositories to be fetched, and 38 were. A create that is lost together with
  its delete leaves the tree unchanged, so the view needs only the head. The bound is now the 30 of the other patterns.

## Cost of the generator

CPU time per request at 8,000 writes/s, one run each, on a machine that other work shared (load average 8):

| Version | µs per request |
|---|---|
| A goroutine per request, 32 processors | 164 |
| The same with `GOMAXPROCS=4` | 127 |
| The same with `GOMAXPROCS=2` | 93 |
| 3 processors, reused workers, cached CIDs of liked posts, 500 µs between wake-ups | 97 |

The guess was that JSON and HTTP parsing would dominate. The profile with 4 processors showed system calls at 26%, the
scheduler at 20%, computing the CID of a liked post at 8% and stack growth at 7%. Idle processors that spin cost more
than any of the code, so the generator now uses two plus one per 6,000 requests/s. The last three changes were not
measured separately. The target of 50 µs is not met at this rate; two system calls alone take about 27 µs here.

## Garbage collection in the generator

In two purges on an idle machine, every isolated second with a read p99 of 100 to 400 ms also had a `generator_lag` of 30 to 330 ms. We had blamed the machine, but a
process that slept 2 ms at a time beside the second run never woke more than 15 ms late. `GODEBUG=gctrace=1`, on a busy machine, showed a collection about every
10 s that took 70 to 230 ms, most of it as assists in the goroutines that send requests. That is 1 to 2% of the time, so it set the reported p99.

The generator now collects only at 16 GiB or half of the machine's memory (14321c4). That moves the problem instead of removing it: in
[the run on 1,000 machines](../measurements/whole-network-run.md), generators reached their 10 GB after 75 s, and each collection then delayed their requests for seconds. We had
expected about 1.5 KB of garbage per request, as with uncompressed responses, and so one collection per run at most.

One source was decompression, which allocated 83 KB for a page of 40 KB. About 5% of reads are decompressed, for their cursor or a check. With a reused buffer it allocates 147 bytes
(one run of a Go benchmark each). The effect on many machines was not measured.

### A percentage instead of a limit

With `realistic.yaml` the generator allocates about 1.4 KB per request and keeps 120 to 190 MB, which it marks in 11 to 21 ms. So the size of the work does not explain the
tails. To provoke collections, we decoded 10% of the responses (about 250 MB of garbage per second) with 4 processors and a limit of 6 GiB, for 43 s. Three alternating runs
each, on an otherwise empty 32-core machine whose virtual processors nevertheless waited 40 to 610 s per run:

| Policy | Collections | Assist time of one | Memory | Lag p99 | Lag max |
|---|---|---|---|---|---|
| Only at the limit | 2 | 55-144 ms | 6.2 GB | 15, 21, 333 ms | 41, 90, 502 ms |
| `GOGC=1000` | 10-12 | 2-21 ms (the last four of each run) | 1.1-1.4 GB | 14, 21, 37 ms | 49, 55, 145 ms |

At the limit, all six collections started within 6 MB of their goal, so a goroutine that allocated had to assist until the marking ended. The medians are equal, and one bad run
in three on a noisy machine is weak evidence for the tail. We chose `GOGC=1000` for its shorter assists and a fifth of the memory. Neither policy met 10 ms under this
stress; the unmodified workload had 3.5 ms. A first attempt on a shared machine was useless: one policy gave both 12 and 243 ms. The effect on many machines is not measured.

## Descriptors when services stall

Each pool's limit was half of the file limit divided by the number of query nodes. That ignored each member's second pool and all hosts, and generators ran out at 20,000.
An equal share for the pools of 1,200 host members would be 6 connections, too few for the largest host. A pool may now grow while it is smaller than the unused part of one
budget, as a switch divides its buffer among ports: n stalled pools take about 1/(n+1) each.

## Progress lines

A line summarized the operations that were scheduled in the last 10 s and had ended. With a timeout of 10 s, a stalled write belonged to no line. Lines now count the failures that
ended since the previous one, and the unfinished operations.
