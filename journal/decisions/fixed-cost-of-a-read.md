# The fixed cost of a read

## Problem

Whatever a read returns, it pays for two system calls, HTTP, a token lookup, admission and its share of garbage collection. The bound for all but the kernel's part is about 3 µs.
A refusal is nothing but this cost, so it also decides the [goodput under overload](admission-without-a-queue.md).

## Steps

`BenchmarkLoad` with `getProfile` (400 bytes) on one reserved processor of a busy Xeon at 2.1 GHz, three alternating runs. The figures are µs of the whole process per read, at saturation.

| Version | 16 connections | 1,024 connections |
|---|---|---|
| Turns, a library's header codec and two maps | 17.5-19.7 | 25.9-32.5 |
| The gate, one pass over the head, and response headers as bytes. The rewritten cache is in this step too. | 13.0-15.1 | 19.9-22.2 |
| No read that fails, and pooled header maps | 13.1-14.7 | 19.5-20.1 |

- **Many connections cost half as much again.** The socket, the goroutine's stack and its buffer are in no processor cache when a request comes. A benchmark with few connections overstates the capacity.
- **The last step gained less than its profile promised,** 0 to 1 µs instead of 2.8. Probably the failed read had warmed what the next one touches.
- **One allocation remains,** the copy of the request's head (580 bytes). Handlers keep substrings of it in queries and cache keys, so reusing it would risk wrong answers for about 0.3 µs.
- The parser accepts a strict subset of HTTP/1.1, gives everything else to net/http, and is fuzzed against it.

What is left is mostly the kernel: over loopback a write takes 7 µs, because it includes the receiver's TCP processing. An event loop with one stack for all connections would remove a part of the
cold memory, but a read that must wait would then need a goroutine of its own. It was not built.

## The collector

With the cache in segments without pointers, a collection of 835 MB takes 62 ms of processor time. GOGC of 800, or 300 beside an indexer, then only made the heap several times its live size. `heapgrowth` sets the percentage after each
collection, so that the heap grows by eight times what the collector scans. A view of one process with 5,000 accounts, 4,000 reads/s and 1,500 commits/s on two processors:

| Least growth | Resident, MB | µs per read | Read p99, ms |
|---|---|---|---|
| GOGC=300 | 2,340-2,369 | 228-237 | 7.4, 7.6, 10.4 |
| 256 MiB | 1,309-1,405 | 229-245 | 9.0, 9.5, 17.4 |

That saves 43% of the memory, but p99 was worse in each of three pairs, and it ranks above memory. So the least growth is 1 GiB, which leaves a view of this size nearly as it was. A large one gains:
by the rule, 16 GB of live data without pointers take 17.6 GB, where they grew to the limit of 1.5 times `--cache-bytes`. That was not measured.

The memory limit also follows the live heap now. The feed index is outside `--cache-bytes`, and 30 million accounts would have exceeded the default limit and kept the collector running (reasoned).

## The host's proxy

`BenchmarkProxiedRead`, with a response of 9 KB, on one processor that also runs the client and the view (about 12 µs), three alternating runs:

| Version | µs | Allocated bytes |
|---|---|---|
| Before | 138-141 | 46,600 |
| `io.Copy` no longer allocates 32 KiB | 101-103 | 12,900 |

So the proxy still costs a host about as much as the timeline costs the view. The bound is four system calls, about 25 µs. The rest is net/http: three goroutine handoffs in its transport, a background read and
two writes in its server, and 145 allocations. Removing that needs a synchronous client, and streaming in `fastconn`, because another service's response can have 64 MiB.
