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
[the run on 1,000 machines](whole-network-run.md), generators reached their 10 GB after 75 s, and each collection then delayed their requests for seconds. We had
expected about 1.5 KB of garbage per request, as with uncompressed responses, and so one collection per run at most.

One source was decompression, which allocated 83 KB for a page of 40 KB. About 5% of reads are decompressed, for their cursor or a check. With a reused buffer it allocates 147 bytes
(one run of a Go benchmark each). The effect on many machines was not measured.
