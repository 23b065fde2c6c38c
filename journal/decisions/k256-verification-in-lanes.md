# K-256 verification in eight lanes

## Problem

Every relay and view verifies every commit. One libsecp256k1 verification (V) took 51 to 55 µs, and everything else in
checking a commit took 13 to 21 µs. No other change could bring a relay near 1 V per commit.

All timings are from shared AMD EPYC (Zen 5, about 2.9 GHz) guests. The same binary varies by up to 60% between runs,
probably because of other guests on the same core, so ranges are given.

## Roofline

ECDSA signatures carry only the x coordinate of R, so the random linear combination used for Schnorr batches does not
apply directly. Each signature needs its own double multiplication, and the only parallelism is across signatures.

| Part | Field multiplications and squarings |
|---|---|
| 125 doublings (3M + 4S) | 875 |
| 51 additions for the two halves of u2 (8M + 3S) | 561 |
| 32 additions for u1 | 352 |
| 16 odd multiples of the key, on a common Z, and their images under the endomorphism | about 260 |

A multiplication is 62 IFMA instructions and a squaring 42, so eight signatures need about 111,000. A loop of independent
IFMA instructions measured 0.173 ns each at best (two per cycle) and 0.257 ns at worst. The roofline is therefore
**2.4 to 3.6 µs per signature**, before any carry, table lookup or scalar arithmetic.

## Design

Each choice below was reasoned about, not measured against its alternative.

- **Odd digits instead of wNAF or Booth digits.** Lanes must stay in lockstep, and a zero digit would need masked
  additions and a representation of infinity. Odd digits need odd scalars. The GLV basis spans all four parities, so
  rounding each of the two quotients to a chosen parity gives two odd halves with no correction step, at the cost of one bit.
- **No per-step test for exceptional cases.** Adding points with equal x makes Z zero, and every later step multiplies Z.
  One test at the end finds them all, and the library decides that signature. It also decides an r below p - n, the only
  case in which r + n could match. An attacker can force this path, and then pays us 1 V, as before.
- **Seven assembly routines, and the group law in Go.** A generator that fuses and schedules whole formulas would be
  faster but much harder to check. Every routine returns fully carried limbs, so there is a single bound for all values.
- **Scalars modulo n stay in a library** (secp256k1-voi), with one `math/big` inversion per 64 signatures.

## Results

Microseconds per signature: minimum, median and maximum of 15 alternating runs of `BenchmarkVerify`, on two machines.

| Variant | Machine 1 | Machine 2 |
|---|---|---|
| libsecp256k1 | 53.7, 54.6, 57.9 | 35.6, 45.1, 59.3 |
| 11-bit windows for G (2 MB table), batch of 8 | 8.5, 10.1, 11.2 | 6.0, 7.7, 10.1 |
| The same, batch of 64 | 7.8, 9.2, 10.2 | 5.6, 6.2, 9.6 |
| 8-bit windows (328 KB table), batch of 8 | 7.2, 8.9, 9.9 | 5.7, 7.6, 9.6 |
| The same, batch of 64 | 5.8, 8.3, 9.4 | 5.3, 7.3, 8.8 |

That is 6 to 7 times the library's speed, or about 0.15 V. The target of 8 µs holds in quiet periods (the development
machine mostly gave 6.6 to 7.9), and is missed by up to 2 µs in busy ones. A group of eight lanes costs the same when
partly filled: 2 signatures cost 29 µs each, and one costs what the library does, so a batch of one goes to the library.

**Wrong guess: a larger table for G is better.** The first version ("Add eight-lane K-256 verification with AVX-512 IFMA",
1f0b2e4) used 11-bit windows to save 8 additions, 4% of the arithmetic. Its profile had 10% in the loads from that table.
The 8-bit table was faster in 3 of 4 local pairs and 3 of the 4 medians above. The difference is near the noise, but the
smaller table also leaves the cache to the rest of the process. The 11-bit table took 2.6 ms to compute.

**No gain: replacing `VPMULLQ` for small constants.** It shares the multiplier ports, so a timing-only variant used
additions in its place. Six alternating runs gave 6.2 to 7.1 µs against 6.6 to 9.1, with the two best runs 6% apart.
That did not justify more routines.

**A misleading microbenchmark.** The table lookup first measured 21 µs. The benchmark had never written the table, and
the profile of a real verification gave the lookup under 5%. Masked loads from untouched pages are the likely cause.

**Two causes of one allocation.** `VerifyBatch` allocated 11 KB per call. Removing `append` alone, or `slices.Chunk`
alone (9a713e5, whose message claims the fix), changed nothing. Removing both left 0.6 KB, all in `math/big`.

## Distance to the roofline

An addition takes about 208 ns and a doubling 130 ns. Their multiplier instructions alone take about 170 and 100 ns at
0.257 ns each, so the group law is within 30% of what a busy core allows. It is about 70% of the time. The rest is
per-signature scalar work (Montgomery conversions, the split, recoding and the inversion: 13%), and table reads (10%).
Fusing formulas and moving the scalar work into lanes might save 2 µs, about 3% of a relay's budget per commit. It was not built.

## Evidence that it agrees with the library

- **100,003,059 generated signatures**, 49,999,350 of them valid, each with its own key, in batches of 1 to 150: no
  disagreement with libsecp256k1, and none undecided. This ran on commit 5afcaba with seeds 101 to 104, for 6 minutes on 32 cores:
  `go test ./internal/atproto/signing/k256lanes -run Generated -timeout 0 -v -signatures 25000000 -seed 101`.
- The Wycheproof secp256k1 SHA-256 vectors that have a 64-byte form, each with its own s and with the low s.
- Field routines against `math/big` with limbs at their bounds; digits against their scalars; every table entry against
  secp256k1-voi; a doubling and a cancellation crafted at each window of u1; scalars next to 0, n/2, powers of two and multiples of lambda.
- Twelve deliberate faults (dropped carries, a smaller bias, each range check, the zero test of Z, the curve test) each
  fail a test. The fault in the check of y had no test until this exercise.

The limb bounds are derived next to each macro in `field_ifma_amd64.s`, and the scalar bounds in `scalar_amd64.go`. The
derivations and these tests have the same author as the code; the next section is the independent check.

## Independent check of the arithmetic

A separate review derived the properties below from the code, without relying on its comments. **It found no defect**,
and changed no code outside the tests. Its tests are in `symbolic_amd64_test.go` and `adversarial_amd64_test.go`, and take about 2 s.

**Field routines, for all inputs.** Random inputs can miss a rare carry, so a test executes the assembler's listing
symbolically. Each register is an integer polynomial with an interval, each quotient by a power of two is a new
variable, and IFMA operands are truncated to 52 bits. For the six arithmetic routines and every permitted factor
(547 calls), it shows that no shifted, masked or stored value leaves [0, 2^64), that the result is congruent to the
specified polynomial modulo p, that all loads precede the stores (so aliasing is safe), and that the result's bounds are
within an operand's. The last property covers every sequence of calls. By reading, the factors in use are at most 8 and
sum to at most 5 in `combine`, against a limit of 15. The test needs no AVX-512, so it runs on any amd64 machine.

| Property | Method |
|---|---|
| Zero test | Limb 4 is at most 2^48 + 2^8, so only 0 and p occur. Each single-bit change of both is tested. |
| GLV split | The determinant is n and both vectors are in the lattice. The halves are odd and within a1 + a2 and a1 + b1, which is 129 of the 130 bits available. Tested on 50,000 scalars at which a quotient's floor changes. |
| Recoding | Derived by hand; exhaustive for two 5-bit windows; both signs just below every power of two at the real sizes. |
| Doubling, addition, common-Z table | Compared by hand with the Jacobian formulas, including each reuse of a temporary. |
| Exceptional cases | A model on discrete logarithms predicts the exact result, Undecided included, for related keys and scalars, u1 = 0 and sums equal to the identity. Forged signatures reach a doubling and a cancellation at each of the 32 windows of u1. A doubling makes x and Z zero, which would match every r without the test of Z. |
| r, r + n and s | Recovered keys put the sum's x next to 0, p - n, n and p, with r = x, x - n, x + 1 and x + p - n, s = 1, both sides of n/2, n - 1 and n + 1, and digests above n. |
| Lane independence, shared inversion, partial batches | Every batch size from 0 to 129, drawn from 1,525 adversarial items, which include s = 0, s = n and keys off the curve. Four goroutines run them during forced garbage collections, also under the race detector. |
| Instruction set and ABI | By reading: the instructions need only AVX-512 F, DQ and IFMA, and `x/sys/cpu` checks that the operating system saves the registers. The routines are leaf functions without a frame, and write only AX, BX, CX, DI, K1 and Z16 to Z31. Go does not preempt assembly asynchronously. `go vet` checks the argument offsets. |
| Fallback | The tests pass with `GODEBUG=cpu.avx512f=off` and with `CGO_ENABLED=0`, and the packages pass `go vet` for arm64. Another 500,172 generated signatures (seed 7001) agreed with libsecp256k1 while the CPU profiler sent signals. |

**Wrong guess: a crafted u2 can reach an exceptional case while the key is multiplied.** The halves are as long as
lattice vectors, so it looked possible in the last window, which the earlier tests did not target. It would need
u2 = i + j·lambda with |i| and |j| at most 62. The model finds none among those 15,624 nonzero values, so only the
additions for u1 can be exceptional.

**The check was itself tested with mutations.** Deleting each of 163 source lines of the six routines in turn failed the
symbolic test 161 times. The other two load the mask into K1, which it does not model. Of 14 handwritten mutations, the
new tests detect 13 and the earlier tests 12. The difference is moving the threshold p - n by 2. The undetected one
changes only bits above 255 in `recodeScalar`, which no caller reads.

**Not checked.** The symbolic test trusts its own model of each instruction and the assembler's encoding. It models one
lane, so `selectLanes`, mask loading and broadcasts are covered only by reading and by execution. The Go code has no
machine-checked proof. libsecp256k1, secp256k1-voi and `math/big` are trusted. Only one CPU model ran the tests, and the
run of 100 million signatures was not repeated.

## AVX2, for processors without IFMA

Without IFMA every commit paid for a library verification, which kept a relay above 2.1 V. "Verify K-256 signatures in lanes with AVX2 too" (cef9648)
adds the arithmetic routines for AVX2, on the same elements and under the same group law. Each makes two passes of four lanes, and splits a limb into two
digits of 26 bits for `VPMULUDQ`. Products by floating-point FMA were only reasoned about: integer digits let the symbolic test cover the new file too.

One run with `GODEBUG=cpu.avx512f=off`, on the shared Zen 5 machine, gave 60.0 µs per signature for the library, 34.0 in batches of 8 and 32.0 in batches
of 64. A last group of fewer than 5 signatures therefore goes to the library.

### Independent check of the AVX2 routines

A second review, which wrote none of this code, **found no defect**. All three conditions for adoption hold on the AVX2 path:

| Condition | Result with `GODEBUG=cpu.avx512f=off` |
|---|---|
| Wycheproof | 532 items: 255 valid and 225 invalid, as libsecp256k1 says, and 52 left to it |
| Edge cases of the group law | The tests of both sections above pass unchanged. `TestEverythingAgainWithAVX2` repeats them wherever IFMA is present. |
| 100 million generated signatures | **100,015,387**, of which 50,004,346 were valid: no disagreement, and none undecided. Seeds 201 to 216 and 9001 to 9004, with `-signatures 5000000`. The review ran the last four, and confirmed that both test binaries had the same AVX2 machine code and the landed source. |

These bounds were derived by hand, for digits below 2^26 and a top digit below 2^23. Each is within the one that the source states.

| Value | Bound | Must be |
|---|---|---|
| A column of digit products | 9 · 2^52, in column 8 | Below 2^64 with its carry |
| What a fold adds to a low column | 0x3d10 · 2^26 + 2^36 < 2^41 | |
| The digit of column 19 | 2^20, with no carry left | The end of the fold |
| The overflow of weight 2^260 | 8.3 · 2^26 + 2^30 < 2^31 | Below 2^32, because `VPMULUDQ` reads 32 bits. This is the tightest multiplier operand. |
| The most that 15 times an operand subtracts | 15 · 2^52 from a limb, and 15 · 2^49 from the top one | Below the bias, 32p, whose top limb is 16 · 2^49 - 32. A factor of 16 would not be. |
| A limb before the carries | 60 · 2^52, so each carry is below 2^6 | |
| The result's top limb | 2^48 + 2^6 | At most 2^48 + 2^8, for the zero test |

| Further check | Result |
|---|---|
| All 1,024² pairs of operands whose ten digits are each zero or maximal, through the six routines, with factors up to ±15 | Equal to `math/big`, and within the bounds |
| 160,000 products chosen to be next to 0, 2^256 - p, a digit boundary or a run of ones | The same |
| 100 million chained lane operations with random aliasing | Congruent to the IFMA routines' results |
| Operands on the stack, at 2,000 stack depths in new goroutines, because these routines have a frame and can move the stack | Equal results |
| Each of the 856 instructions of `multiplyAdd`, `squareAdd` and `combine` deleted in turn | The symbolic test fails 850 times. The other six add zero or write a register that is not read again. |
| Disassembly | Only VEX encodings of AVX and AVX2 instructions, and `VZEROUPPER` before each return |
| The loop over the passes and the scratch memory, which the symbolic test skips | By reading: 480 bytes at an offset of at most 31 fit the frame of 512. Go restores X15 after a call to assembly. |

**Not checked.** No processor that really lacks AVX-512 ran the code. The probes in the last table are not committed, because the symbolic test covers all inputs.

The same review read the two-message SHA-256 (ff3a648) and the sixteen-lane one that it replaced (4eca973), and found no defect in the padding, the message schedule or
the case of one remaining message. Its tests compare every length below 1,000 bytes, and generated batches, with `crypto/sha256`.

## Libraries for signing and single verification

Three runs each, in microseconds.

| Operation | Time |
|---|---|
| K-256 sign, libsecp256k1 (chosen) | 35, 35, 39 |
| K-256 sign, secp256k1-voi with a prepared key | 49, 49, 59 |
| K-256 sign without cgo, as built: the key is prepared on each call | 115 (one run) |
| K-256 verify, libsecp256k1, uncompressed key / compressed key | 43, 52, 55 / 42, 60, 62 |
| K-256 verify without cgo | 136 (one run) |
| A cgo call that fails at once | 0.07 to 0.10 |
| P-256 sign, as built / with a prepared key | 43, 42, 58 / 26, 28, 32 |

A private key is a 33-byte value without pointers, so hosts can hold millions. Signing with P-256 or without cgo pays
for that by deriving the public key each time. Hosts generate K-256 keys, so it was left. Compiling libsecp256k1 with an
empty build cache took about 50 CPU-seconds on a loaded machine, including the standard library packages that it needs.
