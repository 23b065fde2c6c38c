# A blocked download held three buffers

**Found by** a full CI run. In `TestConcurrentDownloadLimits` the host's peak resident memory was 776 MiB, and the limit is 768.

**Cause.** While its client did not read, a download from a directory archive held 295 KiB: a copy buffer of 128 KiB, the decrypted
chunk of 72 KiB, and 88 KiB that `timedFile` kept between its calls. A heap profile showed 286 MiB of those for 1,024 downloads.
The collector then allowed twice the live heap, and the garbage of the `getBlocks` requests that followed filled that.
The first guess, the new scheduling of downloads, was wrong: b3ba5c42 has the same peak.

**Fix.** `timedFile` takes its buffer from a pool for one call. The copy buffer has 64 KiB. A download now holds 143 KiB.

| Host | Runs | Median peak, MiB | Range, MiB | Over the limit |
|---|---|---|---|---|
| b3ba5c42 | 14 | 710 | 588 to 794 | 2 |
| d68491ea | 9 | 706 | 594 to 770 | 1 |
| Only the pool | 3 | 604 | 582 to 606 | 0 |
| Only the copy buffer of 64 KiB | 6 | 548 | 520 to 664 | 0 |
| **Both** | 21 | 445 | 362 to 494 | 0 |
| The pool, and a copy buffer of 32 KiB | 9 | 377 | 336 to 451 | 0 |

An earlier build with both changes reached 509 MiB in one of 9 runs.

**Cost.** age allocates a chunk for each read, so half the buffer means more garbage: 3.7 MB instead of 2.2 MB for 3 MiB.
`BenchmarkDownloadObject`, which has no socket, takes 14% longer (median of 7 pairs on a loaded machine, from -2% to 51%).
With 32 KiB it took about 45% longer, so that size was rejected. Blobs of up to 2 MiB come from the cache, and only need twice as many writes.

**Tests.** `TestBlockedDownloadHoldsTwoChunks` fails without either change. `TestConcurrentDownloadLimits` is unchanged.
