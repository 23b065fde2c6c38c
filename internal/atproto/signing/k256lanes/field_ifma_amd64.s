#include "textflag.h"

// Arithmetic modulo p = 2^256 - C, where C = 2^32 + 977, on 8 lanes of 5 limbs in radix 2^52.
//
// VPMADD52LUQ and VPMADD52HUQ multiply the low 52 bits of two lanes, ignoring the rest, and add the low or the high
// 52 bits of the product to a 64-bit accumulator. Operands have limbs 0 to 3 below 2^52 and limb 4 below 2^49.
// Each macro states the bounds that it leaves, which show that no accumulator overflows and no ignored bit is lost.
//
// Only Z16 to Z31 are used. They do not overlap the SSE registers, so no VZEROUPPER is needed.

// Columns of a product: Ti has weight 2^(52i).
#define T0 Z16
#define T1 Z17
#define T2 Z18
#define T3 Z19
#define T4 Z20
#define T5 Z21
#define T6 Z22
#define T7 Z23
#define T8 Z24
#define T9 Z25

// Limbs of the first operand. After the product they are scratch registers.
#define A0 Z26
#define A1 Z27
#define A2 Z28
#define A3 Z29
#define A4 Z30
#define SCRATCH Z31

DATA constants<>+0(SB)/8, $0x000fffffffffffff  // 2^52 - 1
DATA constants<>+8(SB)/8, $0x0000ffffffffffff  // 2^48 - 1
DATA constants<>+16(SB)/8, $0x00000001000003d1 // C = 2^256 mod p
DATA constants<>+24(SB)/8, $0x0000001000003d10 // 16C = 2^260 mod p
DATA constants<>+32(SB)/8, $0x01ffffdfffff85e0 // 32 * (2^52 - C): 32 times limb 0 of p
DATA constants<>+40(SB)/8, $0x01ffffffffffffe0 // 32 * (2^52 - 1): 32 times limbs 1 to 3 of p
DATA constants<>+48(SB)/8, $0x001fffffffffffe0 // 32 * (2^48 - 1): 32 times limb 4 of p
GLOBL constants<>(SB), RODATA|NOPTR, $56

#define MASK_52 constants<>+0(SB)
#define MASK_48 constants<>+8(SB)
#define FOLD_256 constants<>+16(SB)
#define FOLD_260 constants<>+24(SB)
#define BIAS_LOW constants<>+32(SB)
#define BIAS_MIDDLE constants<>+40(SB)
#define BIAS_HIGH constants<>+48(SB)

#define LOAD(pointer, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(pointer), r0;   \
	VMOVDQU64 64(pointer), r1;  \
	VMOVDQU64 128(pointer), r2; \
	VMOVDQU64 192(pointer), r3; \
	VMOVDQU64 256(pointer), r4

#define STORE(pointer) \
	VMOVDQU64 T0, 0(pointer);   \
	VMOVDQU64 T1, 64(pointer);  \
	VMOVDQU64 T2, 128(pointer); \
	VMOVDQU64 T3, 192(pointer); \
	VMOVDQU64 T4, 256(pointer)

#define CLEAR(r0, r1, r2, r3, r4) \
	VPXORQ r0, r0, r0; \
	VPXORQ r1, r1, r1; \
	VPXORQ r2, r2, r2; \
	VPXORQ r3, r3, r3; \
	VPXORQ r4, r4, r4

// ACCUMULATE adds the 104-bit product x*y to two adjacent columns.
#define ACCUMULATE(x, y, low, high) \
	VPMADD52LUQ x, y, low; \
	VPMADD52HUQ x, y, high

// ROW adds the first operand times one limb in memory to six adjacent columns.
#define ROW(limb, c0, c1, c2, c3, c4, c5) \
	VMOVDQU64 limb, SCRATCH;         \
	ACCUMULATE(SCRATCH, A0, c0, c1); \
	ACCUMULATE(SCRATCH, A2, c2, c3); \
	ACCUMULATE(SCRATCH, A4, c4, c5); \
	ACCUMULATE(SCRATCH, A1, c1, c2); \
	ACCUMULATE(SCRATCH, A3, c3, c4)

// PRODUCT sets the columns to a*b. A column has at most 9 terms below 2^52, so T0 to T8 < 9 * 2^52.
// T9 is the high half of a4*b4 < 2^98, so T9 < 2^46.
#define PRODUCT(a, b) \
	LOAD(a, A0, A1, A2, A3, A4);         \
	CLEAR(T0, T1, T2, T3, T4);           \
	CLEAR(T5, T6, T7, T8, T9);           \
	ROW(0(b), T0, T1, T2, T3, T4, T5);   \
	ROW(64(b), T1, T2, T3, T4, T5, T6);  \
	ROW(128(b), T2, T3, T4, T5, T6, T7); \
	ROW(192(b), T3, T4, T5, T6, T7, T8); \
	ROW(256(b), T4, T5, T6, T7, T8, T9)

// SQUARE gives the same columns as PRODUCT(a, a): twice the products of distinct limbs, plus the squares.
#define SQUARE(a) \
	LOAD(a, A0, A1, A2, A3, A4); \
	CLEAR(T0, T1, T2, T3, T4);   \
	CLEAR(T5, T6, T7, T8, T9);   \
	ACCUMULATE(A0, A1, T1, T2);  \
	ACCUMULATE(A0, A2, T2, T3);  \
	ACCUMULATE(A0, A3, T3, T4);  \
	ACCUMULATE(A0, A4, T4, T5);  \
	ACCUMULATE(A1, A2, T3, T4);  \
	ACCUMULATE(A1, A3, T4, T5);  \
	ACCUMULATE(A1, A4, T5, T6);  \
	ACCUMULATE(A2, A3, T5, T6);  \
	ACCUMULATE(A2, A4, T6, T7);  \
	ACCUMULATE(A3, A4, T7, T8);  \
	VPADDQ T1, T1, T1;           \
	VPADDQ T2, T2, T2;           \
	VPADDQ T3, T3, T3;           \
	VPADDQ T4, T4, T4;           \
	VPADDQ T5, T5, T5;           \
	VPADDQ T6, T6, T6;           \
	VPADDQ T7, T7, T7;           \
	VPADDQ T8, T8, T8;           \
	ACCUMULATE(A0, A0, T0, T1);  \
	ACCUMULATE(A1, A1, T2, T3);  \
	ACCUMULATE(A2, A2, T4, T5);  \
	ACCUMULATE(A3, A3, T6, T7);  \
	ACCUMULATE(A4, A4, T8, T9)

// CARRY adds the bits of low above bit 51 to high, and leaves them in low. They must be masked or ignored afterwards.
#define CARRY(low, high) \
	VPSRLQ $52, low, SCRATCH; \
	VPADDQ SCRATCH, high, high

// FOLD_COLUMNS reduces ten columns to T0 to T4 and an overflow A0 of weight 2^260.
// After the carries, the low 52 bits of T5 to T8 are their exact digits and T9 < 2^46 + 10. Each digit times 16C < 2^37
// adds less than 2^52 to one column and less than 2^37 to the next. So T0 to T4 < 11 * 2^52, and A0 < 2^31.
// It preserves A2.
#define FOLD_COLUMNS \
	VPBROADCASTQ FOLD_260, A1;  \
	VPXORQ A0, A0, A0;          \
	CARRY(T5, T6);              \
	CARRY(T6, T7);              \
	CARRY(T7, T8);              \
	CARRY(T8, T9);              \
	ACCUMULATE(T5, A1, T0, T1); \
	ACCUMULATE(T6, A1, T1, T2); \
	ACCUMULATE(T7, A1, T2, T3); \
	ACCUMULATE(T8, A1, T3, T4); \
	ACCUMULATE(T9, A1, T4, A0)

// ADD_MULTIPLE adds the signed factor in A2 times an element to T0 to T4, modulo 2^64. With factors whose magnitudes
// sum to at most 15, the total added is less than 15 * 2^52 in magnitude, and in T4 less than 15 * 2^49.
#define ADD_MULTIPLE(pointer) \
	VPMULLQ 0(pointer), A2, T5;   \
	VPMULLQ 64(pointer), A2, T6;  \
	VPMULLQ 128(pointer), A2, T7; \
	VPMULLQ 192(pointer), A2, T8; \
	VPMULLQ 256(pointer), A2, T9; \
	VPADDQ T5, T0, T0;            \
	VPADDQ T6, T1, T1;            \
	VPADDQ T7, T2, T2;            \
	VPADDQ T8, T3, T3;            \
	VPADDQ T9, T4, T4

// ADD_BIAS adds 32p, whose limbs exceed 31 * 2^52 (limb 4: 15 * 2^49), so that no column stays negative after
// ADD_MULTIPLE. FOLD_COLUMNS only adds to T0 to T4, so the three can run in any order, and together they leave
// T0 to T4 < (11 + 15 + 32) * 2^52 < 2^58.
#define ADD_BIAS \
	VPADDQ.BCST BIAS_LOW, T0, T0;    \
	VPADDQ.BCST BIAS_MIDDLE, T1, T1; \
	VPADDQ.BCST BIAS_MIDDLE, T2, T2; \
	VPADDQ.BCST BIAS_MIDDLE, T3, T3; \
	VPADDQ.BCST BIAS_HIGH, T4, T4

// SPLIT_TOP moves the bits of T4 above bit 47, which have weight 2^256, to A1. With T4 < 2^58, A1 < 2^10.
#define SPLIT_TOP \
	VPSRLQ $48, T4, A1; \
	VPANDQ.BCST MASK_48, T4, T4

// PROPAGATE carries from T0 to T4. With T0 to T3 < 2^59 and T4 < 2^48, each carry is at most 2^7,
// so T0 to T3 < 2^52 and T4 < 2^48 + 2^7: the invariant of an element.
#define PROPAGATE \
	VPBROADCASTQ MASK_52, A3; \
	CARRY(T0, T1);            \
	CARRY(T1, T2);            \
	CARRY(T2, T3);            \
	CARRY(T3, T4);            \
	VPANDQ A3, T0, T0;        \
	VPANDQ A3, T1, T1;        \
	VPANDQ A3, T2, T2;        \
	VPANDQ A3, T3, T3

// NORMALIZE_PRODUCT reduces T0 to T4 < 2^58 and the overflow A0 < 2^31 to an element.
// A1 + 16 * A0 < 2^36 is multiplied by C < 2^33, which adds less than 2^52 to T0 and less than 2^17 to T1.
#define NORMALIZE_PRODUCT \
	SPLIT_TOP;                  \
	VPSLLQ $4, A0, A0;          \
	VPADDQ A0, A1, A1;          \
	VPBROADCASTQ FOLD_256, A2;  \
	ACCUMULATE(A1, A2, T0, T1); \
	PROPAGATE

// NORMALIZE_SUM reduces T0 to T4 < 2^58 to an element. A1 * C < 2^43 has no high half.
#define NORMALIZE_SUM \
	SPLIT_TOP;                         \
	VPMADD52LUQ.BCST FOLD_256, A1, T0; \
	PROPAGATE

// func multiplyIFMA(result, a, b *element)
TEXT ·multiplyIFMA(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	PRODUCT(AX, BX)
	FOLD_COLUMNS
	NORMALIZE_PRODUCT
	STORE(DI)
	RET

// func squareIFMA(result, a *element)
TEXT ·squareIFMA(SB), NOSPLIT, $0-16
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), AX
	SQUARE(AX)
	FOLD_COLUMNS
	NORMALIZE_PRODUCT
	STORE(DI)
	RET

// func multiplyAddIFMA(result, a, b *element, k int64, c *element)
TEXT ·multiplyAddIFMA(SB), NOSPLIT, $0-40
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	MOVQ c+32(FP), CX
	PRODUCT(AX, BX)
	VPBROADCASTQ k+24(FP), A2
	ADD_BIAS
	FOLD_COLUMNS
	ADD_MULTIPLE(CX)
	NORMALIZE_PRODUCT
	STORE(DI)
	RET

// func squareAddIFMA(result, a *element, k int64, c *element)
TEXT ·squareAddIFMA(SB), NOSPLIT, $0-32
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ c+24(FP), CX
	SQUARE(AX)
	VPBROADCASTQ k+16(FP), A2
	ADD_BIAS
	FOLD_COLUMNS
	ADD_MULTIPLE(CX)
	NORMALIZE_PRODUCT
	STORE(DI)
	RET

// func combineIFMA(result *element, j int64, a *element, k int64, b *element)
TEXT ·combineIFMA(SB), NOSPLIT, $0-40
	MOVQ result+0(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+32(FP), BX
	CLEAR(T0, T1, T2, T3, T4)
	ADD_BIAS
	VPBROADCASTQ j+8(FP), A2
	ADD_MULTIPLE(AX)
	VPBROADCASTQ k+24(FP), A2
	ADD_MULTIPLE(BX)
	NORMALIZE_SUM
	STORE(DI)
	RET

// func negateLanesIFMA(e *element, laneMask uint8)
TEXT ·negateLanesIFMA(SB), NOSPLIT, $0-9
	MOVQ    e+0(FP), DI
	MOVBLZX laneMask+8(FP), AX
	KMOVW   AX, K1
	LOAD(DI, T0, T1, T2, T3, T4)
	VPXORQ  A0, A0, A0
	VPSUBQ  T0, A0, K1, T0
	VPSUBQ  T1, A0, K1, T1
	VPSUBQ  T2, A0, K1, T2
	VPSUBQ  T3, A0, K1, T3
	VPSUBQ  T4, A0, K1, T4
	ADD_BIAS
	NORMALIZE_SUM
	STORE(DI)
	RET

// func selectLanesIFMA(result, table *element, entryCount int, indexes *[8]uint16)
TEXT ·selectLanesIFMA(SB), NOSPLIT, $0-32
	MOVQ       result+0(FP), DI
	MOVQ       table+8(FP), AX
	MOVQ       entryCount+16(FP), CX
	MOVQ       indexes+24(FP), BX
	VPMOVZXWQ  (BX), A0             // Counts down: a lane is zero at its entry.
	VPTERNLOGQ $0xff, A1, A1, A1    // -1
	CLEAR(T0, T1, T2, T3, T4)

nextEntry:
	VPTESTNMQ A0, A0, K1
	VPADDQ    A1, A0, A0
	VMOVDQU64 0(AX), K1, T0
	VMOVDQU64 64(AX), K1, T1
	VMOVDQU64 128(AX), K1, T2
	VMOVDQU64 192(AX), K1, T3
	VMOVDQU64 256(AX), K1, T4
	ADDQ      $320, AX
	DECQ      CX
	JNZ       nextEntry
	STORE(DI)
	RET
