# Compressing responses

## Problem

With `workloads/realistic.yaml` on real machines, gzip at its fastest level was 40% of a query node's CPU time, and
assembling the responses 21%. The aim was half the CPU time per read for at most 1.3 times the bytes.

## Options

29 timelines of 47 KB from a generated population, as the least thread CPU time of 15 passes on a busy machine. Ranges are over two sessions.

| Method | µs | Bytes | Remark |
|---|---|---|---|
| Library gzip, level 1 | 117-118 | 9,539 | Before |
| Each item deflated ahead of time | a copy | 18,717 | Most redundancy is between items. |
| zstd, fastest | 113-136 | 8,459 | |
| zstd with another timeline as its dictionary | 147-154 | 6,876 | Smallest but slower, and standard clients have no dictionary. |
| Brotli, quality 0 | 87 | 9,790 | Many clients accept only gzip. |
| One pass with adaptive codes (46f331a, see [read-http-path](read-http-path.md)) | 75-77 | 9,464 | Hashes every byte of every CID. |
| One pass with matches only at `"`, `.` and `/`, and fixed codes | 44 | 10,440 | Chosen (`jsondeflate`) |

An encoder in assembly, intel/fastgo, could not be obtained and was not measured.

The earlier encoder was removed because it was not particular to this product, and carried statistics between readers.
This one gains by knowing what a response consists of, and has no state. It depends on the script of the posts, though.
With their text replaced:

| Text | Library, bytes | Fixed codes, bytes |
|---|---|---|
| English | 9,525 | 10,469 |
| Japanese | 10,260 | 14,504 |
| Russian | 10,598 | 15,470 |

The last two used a second table, made for multibyte text, which was the wrong guess: those scripts need matches inside
the text. The table was dropped, and a response with over 2% of bytes outside ASCII goes to the library.

## Sharing segments

Readers of a hot thread receive nearly the same bytes, but the anchor's counts change with every batch, and a few replies
differ by viewer. A cache by request would need the list of everything that a response depends on. `sharedgzip` instead keys
compressed segments by their content, so it needs no invalidation and cannot leak a viewer's state. A thread is cut after
the anchor and before one reply in eight, chosen by the reply's hash so that a new reply moves no boundary. A segment is
cached at its second occurrence, so a unique response costs one more CRC. By itself, on a page of 48 KB
in seven segments of which the first differs, it takes 9 µs instead of 36, and writes 14,991 bytes instead of 10,945.

## The whole read

The aim of half the CPU time is not shown. `realistic.yaml`, shortened to 25 s, took 387, 387 and 393 µs per read at 5,000
reads/s on four processors (baa85e4), on a contended machine. The alternating runs of bbd5010 failed to start. From the
profile, the encoder saves about a quarter. The rest was assembly (21%), system calls (12%) and the Go scheduler (9%).

## The connection loop

`fastconn` was to stay only if it gained 15%. Three query nodes of 8 cores served 9,400 reads/s each beside 8,000
commits/s, twice, with the versions swapped, before the new encoder. CPU time per read:

| Machine | net/http | fastconn | Gain |
|---|---|---|---|
| 1 | 391 µs | 344 µs | 12% |
| 2 | 402 µs | 374 µs | 7% |
| 3 | 415 µs | 406 µs | 2% |

An earlier run gave 556 and 387 µs, but on different machines at different rates, while the third node refused its reads.
Reads left fastconn in 109bbdc, and [returned](read-cost.md) once compression was cheaper.

It stays for small writes, where two pairs of runs on a busy machine gave 15 and 16% more deletes a second, and 9 and 15%
less CPU time per created record.
