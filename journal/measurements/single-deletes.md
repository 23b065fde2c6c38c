# Single deletes at a host

All runs shared a VM of 32 cores with a load average of 60 to 110. The host had processors of its own at a high priority, its data was in memory, and commits were `sync`. No run of `mumble bench` had a wrong answer.

## Isolation

`purge-single-connection-limit.yaml`: 16,000 deletes/s from 400 accounts beside 2,600 other writes/s, on three processors.

| Case | Version | Failed deletes | Failed other writes | Their p50, p99, ms | Their p99 from 2 s after the purge, ms |
|---|---|---|---|---|---|
| Below the limit of connections, alternating | 2ed7ce04 | 0, 0, 0 | 0, 0, 0 | 149, 1,178; 123, 1,080; 156, 1,802 | 17, 36, 22 |
| | New | 0, 0, 0 | 0, 0, 0 | 32, 399; 52, 301; 31, 291 | 18, 20, 19 |
| The same, once, in a slower period | 2ed7ce04 | 25% | 8.6% | 937, never | 21 |
| At the limit, twice | New | 0, 0 | 0, 0 | 27, 153; 42, 198, with a maximum of 4,424 | 18, 97 |
| At the limit, three members on six shared processors, once | New | 0 | 0 | 7, 115 | 8 |
| Below it, three members on two shared processors, 1,500 other writes/s, once | New | 38%, never sent | 0 | 139, 952 | 261, with the generator's backlog still running |

The goal of 100 ms is missed. The worst second is the first, in which the client opens up to 7,000 connections, and the host's memory grows by 300 MB.
In an earlier series, whose runs reused one data directory by mistake, the new p99 was 237 to 732 ms.

## CPU time per delete

| Method | 2ed7ce04, µs | New, µs |
|---|---|---|
| `BenchmarkPurge/spread` with two processors and almost no other writes, which saturates both versions: all CPU time per acknowledged delete | 165, 155, 139 | 113, with 16,200 deletes/s against 11,200 to 13,700 |
| The alternating runs above: the purge's CPU time minus that before it | 88, 88, 87 | 100, 88, 100 |
| The same subtraction at the limit of connections | | 100, 113 |
| The alternating runs: cores in all; cores before the purge | 2.53 to 2.64; 1.14 to 1.25 | 2.30 to 2.51; 0.85 to 0.92 |
| `BenchmarkPurge/whole`, 48,800 deletes/s: 5.35 cores, less an estimated 0.7 for other writes | | 95 |

**The must of 100 µs is not met reliably, and the goal of 50 is missed.** The subtraction shows no gain, because 2ed7ce04's other writes cost more before the purge than in its larger batches
during it. Its 150 to 200 µs appear only once it refuses deletes or closes connections, which the new version no longer does. The other two runs of the new version in `spread` ended while loading, with 503 for a batch of creates that had waited 5 s as bulk work. None of 2ed7ce04's did. The complete runs of both versions took 134 to 137 s, which puts the loader's 256 requests near that timeout in both; I did not look further.

| Part, from a profile of 8,000 deletes/s on one processor | µs per delete |
|---|---|
| Sending the response, with its delivery over loopback; reading the request; checking that the client still waits | 16; 4; 1 |
| Building a commit for about 12 deletes | 19 |
| The log, the store, the stream and the archive | About 22 |
| Garbage collection and allocation, of 9 KB; growing stacks that a collection has shrunk; first touches of memory | 13; 5; 4 |
| Parsing, authentication and routing | About 20 |
| All | 106 |

The system calls and the commit alone are over 60 µs. Going below that needs larger batches, and so a longer wait and more connections, or a protocol with several requests per packet.

| Change | Its own gain, from profiles |
|---|---|
| One wait for the archive per batch | 7 µs |
| A cache of decoded accounts, whose results are still copied | 2 µs |
| No copy of a request on an adopted connection | 2 µs |
| Adopting a connection of writes at its second request | Six requests through net/http per connection |
| No lookup of a gap in request IDs without a restore | Up to 2% of a leader in a backlog, with a large store |
| `GOGC=200`, not kept | About 5 µs in one run, for half as much heap again |

## The whole purge on one host

`go test ./test/hostcost -bench Purge/NAME -benchtime 1x -accounts 5000 -rate 2000`, with one member, a subscriber, and no relay or view. One run each; nothing was refused.

| `NAME` | Processors; used | Deletes/s; per commit | Other writes' p50, p99, ms |
|---|---|---|---|
| `batched` | 3; 2.4 | 49,400; 200 | 25, 73 |
| `whole`: 960,000 single deletes from 1,200 accounts | 7; 5.3 | 48,800, including the last batches' wait; 13 | 38, 483 |
