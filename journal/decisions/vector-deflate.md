# DEFLATE with vectors

## Problem

Compression was a third of a warm timeline: 50 µs for 36.5 KB on a shared Xeon at 2.1 GHz. Such a page has only 590 matches, 500 failed probes and 9,600 literals,
which should take a quarter of that. The rest is mispredicted branches: whether a probe matches, where a match ends, how far it extends backwards, and where a run of literals ends.

## Options

98 timelines from a generated population (`BenchmarkCorpus`), on reserved processors whose sibling threads were busy. Times exclude 1.8 µs for copying the input.

| Method | µs | Bytes |
|---|---|---|
| Library, level 1 (not on reserved processors) | 157 | 7,494 |
| Portable encoder | 50-53 | 8,449 |
| Vectors, one search, matches end at 128 bytes | 38 | 9,592 |
| Two searches at once, after a common sixth | 27 | 9,827 |
| A match of 128 bytes continues at its distance | 26-27 | 8,879 |
| **A common twelfth** | **25-28** | **8,968** |
| The same with half the hash table | 26-27 | 9,009 |

So it takes half the time for 6% more bytes. At 250,000 timelines/s that is 6 processors less, and 1 Gbit/s more.

A prototype that matched precomputed tokens instead of bytes reached 37% of the time, for 17% more bytes, without the time to build its token list. It would also tie
the cache's layout and every renderer to the encoder. It was not built into the product.

## Design

1. **Search.** One step compares 128 bytes with the candidate and finds the next punctuation, and conditional moves select the result. That leaves a dependency chain of about 40 cycles, so two halves
   of the page are searched in one loop. The second starts with a copy of the first's table, which has the member names by then.
2. **Layout.** Each match is extended backwards with one masked comparison, and the literals before it are copied and padded to slots of four bytes. A slot of zeros stands for the match.
3. **Encoding.** Byte permutations look up 64 codes at once. A prefix sum gives each slot its bit position, and one compress instruction packs eight slots.

It needs AVX-512 VBMI2 (Ice Lake, Zen 4). Other processors, and input with a zero byte, use the portable encoder.

## Wrong guess

Ending a match at 128 bytes seemed to cost only one more match. But the next probe then found the most recent occurrence of a common member name instead of the repeated post,
and the post's CID and text became literals: 11% more bytes.

## Left

The two searches take 11 µs, the layout 5 and the encoding 7.5. The last is bound by the two vector ports, which the sibling thread shares.
