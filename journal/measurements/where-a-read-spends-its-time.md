# Where a read spends its time

All runs are from a Xeon VM at 2.1 GHz whose 32 processors had a load average of 100 to 500, and lost up to 30% of their time. Sibling threads were always busy,
so the same compression took 1.7 times as long as in [its own entry](../decisions/vector-deflate.md). **Compare the columns with each other, and not with other entries.** The VM has no hardware counters.

## The table

A quarter of `realistic.yaml`'s population, 2 partitions, 8,600 reads/s of 6.3 KB and 1,400 commits/s, with the query node on two reserved processors. The samples are those of `perf record` in 8 s,
25 s after a cold start, divided by the reads. The limits are estimates, for a processor by itself: the mix is 45% timelines, each of which touches 1,300 cache lines and writes 45 KB.

| Phase, µs per read | Before, at 67% load | Of which kernel | Limit | Before, overloaded, three runs | After, alternating with those |
|---|---|---|---|---|---|
| Merge | 11.5 | 0 | 3 | 11-15 | 13-15 |
| Prefetches | 9.4 | 0 | 6 | 9-12 | 11-12 |
| Hydration and rendering | 35.4 | 0 | 8 | 34-42 | 31-33 |
| Compression | 28.6 | 0 | 8 | 23-26 | 25-27 |
| Writing the response | 14.9 | 12.6 | 10 | 13-17 | 13-15 |
| Reading the request, HTTP, tokens, admission | 21.2 | 2.5 | 5 | 19-30 | 21-24 |
| The runtime's scheduler, the collector and first touches | 9.9 | 3.9 | 1 | 3-7 | 5-6 |
| Fills and preloads, with goroutines and their stacks | 17.9 | 1.8 | | 9-14 | 11-12 |
| Following the feeds | 5.7 | 0.6 | | 2-5 | 3-4 |
| **Query node** | **154** | **21** | **41** | **136, 143, 165** | **137, 145, 139** |
| Indexers: fills and feeds, without their wake-ups | 32 | 4 | | 23-29 | 21-24 |

The first run had a read p50 of 1.1 ms and a p99 of 21 ms, and 0.12 waits for fills per read. In the six later ones the node got only 1.0 to 1.2 of its two processors, so fills were late, there were 0.16 to 0.42 waits per read,
each with another assembly, and that hides most of a difference. Over those whole runs, the query node took 149, 142 and 151 µs per answer before, and 133, 133 and 143 after. It failed 14, 6 and 16% of the reads before, and 2, 4 and 12% after.

`BenchmarkScale` (3 million accounts, 10,000 readers, four reserved processors), three alternating runs, in µs per timeline:

| | Before | After |
|---|---|---|
| No writes | 70.5-70.9 | 57.9-60.6 |
| Beside 8,000 commits/s | 81.6-89.7 | 66.1-69.1 |
| Compressed too | 129.3-130.7 | 114.3-118.7 |

The limit counts 13 µs for the two system calls, 10 ns for each overlapped cache miss, and 3 instructions per cycle for the rest. It has no fills.

Following the feeds, the calls of fills and the wake-ups for both are about 0.35 cores whatever the read rate, because batches are paced. They are 40 µs here, and would be 6 at 60,000 reads/s.

## What was changed

| Change | Its own gain | How it was measured |
|---|---|---|
| Random pivots in the selection of the newest feeds | 16.8 to 2.5 µs per read | Profiles of `active-readers-3x.yaml` and, afterwards, of a copy at 30% of its size |
| Bloom filters of relations, one test for all kinds of block, prefetches into the second-level cache, changed counts returned to their blocks at once | 77 to 66 µs for an uncompressed timeline, together | `BenchmarkScale`, 2 million accounts, side by side, medians of nine |
| The first attempt of a fill on the caller's goroutine | Not separable from the noise | Stack growth was 2.8 µs per read |
| Overlapped cache misses in applying a batch | 37% of `applyBatch` | `BenchmarkScale`, relative to the time to generate the changes, one run |
| [Codes that adapt to the script](#text-in-other-scripts) | A quarter of the time, for pages in other scripts | |
| [Tokens without pointers](#memory) | 0.4 GB at 400,000 readers, and a bounded heap | |
| [Rankings, lanes and searches](#the-other-endpoints) | getFeed 594 to 145 µs | |

**The selection was quadratic.** It took its pivot from the first, middle and last key. Accounts that were loaded in the same second have keys in ascending order, so each pass found one key.
The benchmark of the merge had shuffled accounts, and never showed it.

**A changed cell cost every reader two more cache misses for 300 ms,** in its revision and that revision's value. The delay only serves cells that must move, so the others are now overwritten when the oldest pin has passed.

### Without a gain

- **Prefetching each item's JSON two items ahead,** instead of a page's at once: 64.7 against 66.0 µs, and 130 against 134 compressed. A busy sibling thread probably uses the stalls already. On a machine with
  idle siblings the prefetches are 7% of a query node, so it deserves another try there.
- **A quick test of names in a typeahead,** before they are tokenized. It stayed, but the profile shows no clear gain: the time is the cache misses of 250 accounts.

## Text in other scripts

A page with over 2% of its bytes outside ASCII went to the library. Three Japanese posts in a page suffice for that, and no workload has any. An [earlier attempt](../decisions/response-compression.md) with a second fixed table lost 40% in size,
and concluded that such text needs matches. It mostly needs codes for its own bytes. The encoder now counts those in a quarter of the page, and builds its codes in a few passes without a sort.

Pages of 45 posts and 40 KB, whose texts are translations from the system's message catalogs (`BenchmarkCorpus`):

| Text | Library: µs, bytes | Fixed codes | Adapted codes |
|---|---|---|---|
| ASCII | 215; 10,434 | 37; 11,293 | Not used |
| 15% of the posts in Japanese | 239; 10,900 | 40; 11,911 | 51; 11,898 |
| Japanese | 256; 11,745 | 40; 16,119 | 57; 13,377 |
| Russian | 255; 11,389 | 40; 16,291 | 61; 12,941 |
| Hindi | 247; 11,069 | 40; 17,321 | 59; 13,194 |

So such pages take 9 to 19% more bytes than before, where English ones take 8% more than with the library, and the second encoder is gone.

## The other endpoints

A copy of `all-endpoints.yaml` at 30% of its size, with three processors for the view, failed 39% of 2,400 reads/s, and its freshness p99 was 9 s. It got only 2.1 of those processors. A fill took 213 ms.

| Cause | Change |
|---|---|
| While the fills of a second's ranking were in flight, every read of that feed computed it too, and so did each read with a minimum revision | One read computes it, and the others use the last. A minimum revision reuses a ranking if the account has not changed since. |
| A first unread count misses thousands of cells, and every small read queued behind them, the freshness probes included | Reads with over 128 misses have their own lane of fills, and searches their own turns at the indexer |
| Each like in a notification needed a lookup, to exclude a duplicate | The liker's cached set answers, if there is one |
| A read of over 300 items was assembled again, only to take a larger buffer | It changes its buffer in place. The notion of a long read is gone. |
| Each clause of a search for a name loaded the block of documents that the previous one had just read | They share it. Not measured: it was 31 of a search's 76 µs per read. |

Afterwards, at 1,750 reads/s, no read failed, with a p99 of 84 ms and a freshness p99 of 268 ms. The two rates differ, so only the costs compare: `getFeed` fell from 594 to 145 µs. In `BenchmarkEndpoints`, an unread count
of 1,000 fell from 650 to 338 µs. Searches remain 2.5% of those reads and about a fifth of their time, at 4 to 5 ms each.

## Memory

The cache of verified tokens had a sixteenth of `--cache-bytes`, in objects with pointers, and kept expired tokens until it was full. The heap grows by eight times what the collector scans, so tokens would have set a large node's size.
They are now 64 bytes each in a set-associative table. `BenchmarkScale` now uses the heap policy of a query node, and no longer keeps a request for each reader.

| 30 million accounts, resident GB | At the start | 400,000 readers | A million |
|---|---|---|---|
| One token for each reader, before | 6.4 | 18.6 | Not run to the end |
| After | 6.3 | 18.2 | **26.5**, with a cache of 17.0 |

A collection then takes 0.14 s of processor time.

## One merge

While the feed index was loading, a timeline had a second merge over the authors' lists. Now an index that is incomplete reports every head as exhausted, and the feeds continue in their lists as they do for older items. Refusing timelines
until the index is loaded was rejected: indexers of 68e91c97 cannot send it, and one partition that is down would fail every timeline.

## What stands in the way

| Target | State | Obstacle |
|---|---|---|
| 100 µs per read; 75 µs per timeline | Missed: both fell by about a tenth | No function outside the kernel and the compressor has over 4% of a read. Compressing precomputed tokens would save about 18 µs per read, for 17% more bytes, and would change every renderer. |
| A first read in 1 ms | 1.8 ms before the last change, which saves one round of fills of about two | Of 1,820 µs on 8 partitions, 550 are the store (the viewer's followers 230, follows 215), and about 550 the calls and wake-ups, at 2.5 calls per read. Packed results for followers and a forward scan would gain about 200. |
| 85% of the goodput at twice the capacity | 60 to 65%, and 64 to 72% before, in three alternating runs. The goodput itself is equal, and the capacity 13% higher. | A refusal takes 27 µs beside an answer of 128, and the kernel alone 13. [The bound](../decisions/admission-without-a-queue.md#what-cannot-be-had) is then 73%, and 89% if the program's part cost nothing. |
| 16 GB | 26.5 | Each reader has 8 KB of relations, and adds 9 KB of posts and accounts (estimated from the sizes of the cells). The index has 6.3 GB. |
| Counts of new posts from the feed | Not built | It needs a proof that no partition has an earlier like, so a new stored index and its build at an upgrade. The preloads are 0.7% of a query node at 25,000 reads/s, and 4% of a view of one process. |
| A page 12 hours deep for a reader of 100,000 accounts that each post 21 times a day | 120 ms, and 4 s from a cold cache; the first page takes 1.2 ms | Every head is exhausted, so it reads 100,000 lists. Paging reaches that depth only after a million items. Its fills no longer delay other reads. |

`viral-thread`, `cold-cache`, `view-restart` and `view-overload` passed in one run each. **`catch-up-small-view` failed the first of two runs,** with a read p99 of 127 ms in the catch-up against a limit of 76. It was 128 ms afterwards too,
with the view at 0.9 of its two processors, which points to the VM. The second, under less load, passed with 48 ms against 50. `active-readers-3x.yaml` was run at full size only before these changes, when the view got half of its processors and failed 68% of the reads.

Read p99 over ten minutes and the time from a restart to full speed were not measured at size, because this VM's lost time would have decided both.
