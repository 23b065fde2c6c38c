# A purge without proofs

## Problem

A random delete is 1,700 bytes of proof, so each view fetches 80 MB/s in a purge. A view has the records, and could compute the signed root from the operations alone.
The estimate was 99% fewer bytes, and half of the time for the check.

## Design

The tree is a cache that needs no consistency. It is read from the store in pages, without a snapshot; deletes that are applied meanwhile are repeated on it, which is harmless.
A commit counts only if the tree has its `prevData` and then its signed root, and the machine still compares `prevData` with the stored head. Anything else fetches the proof.
The tree takes about 75 bytes per record, without pointers, and can only shrink. The general one would take about 170 that the garbage collector scans.

Scanning all 61 repositories of `purge-random` at once would take 7 s of processor time in the first second (calculated). So a scan is paid for by the proofs that arrive, and a short purge builds only a part of its tree.

## Measurements

29,400 deletes/s from 12 repositories of 50,000 posts, one run each on a shared machine, with trees enabled on loopback.

| Records scanned per byte of proof | Into the view, MB/s | Proofs, µs per delete | Trees | Scans | Receiving | Sum |
|---|---|---|---|---|---|---|
| No trees | 50.1 | 10.6 | | | 1.1 | 11.7 |
| 1 byte | 29.4 | 5.6 | 5.5 | 2.2 | 0.7 | 14.0 |
| 4 bytes (chosen), in a run that lagged by 7 s | 41.0 | 8.2 | 2.9 | 2.2 | 0.4 | 13.7 |

Once a tree is complete, a delete takes under 100 bytes before compression. In the last run the view fell behind its relay's retention of 256 MiB, so most frames went through the spool, which needs their proofs.
The gain with that factor was therefore not measured; it is about 85% of the bytes by calculation.

**It saves no processor time.** A delete in the tree took about 7.5 µs, not the 3.5 of a warm microbenchmark, and building it 2.2. The proofs are largest at the start of a purge, which is the part that a tree misses.
A view therefore builds trees only for a relay on another machine, as it asks for compression only there. No run between machines has measured that yet.

The first version never built a tree in these runs: it remembered an account's bulk creates as a failure for 30 s. A discarded tree now delays the next one by eight times its own cost.

## Not built

Keeping each record's index entries beside the tree would also replace the random read of 8 µs, for about three times the memory.
