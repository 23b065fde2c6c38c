#include "textflag.h"

// The routines of field_ifma_amd64.s for processors without AVX-512, on the same elements. Each makes two passes of
// four lanes, and R8 is the byte offset of the pass. A pass reads all of its operands before it writes its result.
//
// VPMULUDQ multiplies the low 32 bits of two lanes, so a product splits each limb into two digits of 26 bits. Digits 0
// to 8 are below 2^26 and digit 9 is below 2^23. Column k is the sum of the products of digits i and j with i + j = k.
// It has weight 2^(26k), and is below 9 * 2^52. Each macro states the bounds that it leaves. C is 2^32 + 977.

#define CONSTANT(offset, value) \
	DATA vectors<>+(offset+0)(SB)/8, $value;  \
	DATA vectors<>+(offset+8)(SB)/8, $value;  \
	DATA vectors<>+(offset+16)(SB)/8, $value; \
	DATA vectors<>+(offset+24)(SB)/8, $value

CONSTANT(0, 0x000000000000ffff)
CONSTANT(32, 0x0000000003ffffff)
CONSTANT(64, 0x0000ffffffffffff)
CONSTANT(96, 0x000fffffffffffff)
CONSTANT(128, 0x00000000000003d1) // C - 2^32
CONSTANT(160, 0x0000000000003d10) // 16C - 2^36
CONSTANT(192, 0x01ffffdfffff85e0) // 32 times limb 0 of p
CONSTANT(224, 0x01ffffffffffffe0) // 32 times limbs 1 to 3 of p
CONSTANT(256, 0x001fffffffffffe0) // 32 times limb 4 of p
GLOBL vectors<>(SB), RODATA|NOPTR, $288

#define MASK_16 vectors<>+0(SB)
#define MASK_26 vectors<>+32(SB)
#define MASK_48 vectors<>+64(SB)
#define MASK_52 vectors<>+96(SB)
#define FOLD_256_LOW vectors<>+128(SB)
#define FOLD_260_LOW vectors<>+160(SB)
#define BIAS_LOW vectors<>+192(SB)
#define BIAS_MIDDLE vectors<>+224(SB)
#define BIAS_HIGH vectors<>+256(SB)

// During a product, Y0 to Y9 are the digits of the first operand. SI points to 32-byte aligned scratch memory, which has
// the ten digits of the second operand and then the five finished limbs.
#define ODD Y10   // The current low column, if it is odd.
#define HIGH Y11  // The current high column, with the carry of the previous one.
#define DIGIT Y12 // The low 26 bits of the last high column.
#define LIMB Y13  // The current limb of the result, which starts as an even low column.
#define SCRATCH Y14
#define DIGIT_MASK Y15

// Afterwards, Y0 to Y4 are the limbs of the result.
#define FACTOR Y5
#define UPPER Y6

#define ALIGN_SCRATCH \
	LEAQ 31(SP), SI; \
	ANDQ $-32, SI

// START_PASS must follow XORQ R8, R8 and the label that NEXT_PASS names.
#define START_PASS VMOVDQU MASK_26, DIGIT_MASK

#define NEXT_PASS(label) \
	ADDQ $32, R8; \
	CMPQ R8, $64; \
	JNE  label;   \
	VZEROUPPER

#define SPLIT_LIMB(pointer, limb, lower, upper) \
	VMOVDQU (64*limb)(pointer)(R8*1), upper; \
	VPAND   DIGIT_MASK, upper, lower;        \
	VPSRLQ  $26, upper, upper

#define SPLIT(pointer) \
	SPLIT_LIMB(pointer, 0, Y0, Y1); \
	SPLIT_LIMB(pointer, 1, Y2, Y3); \
	SPLIT_LIMB(pointer, 2, Y4, Y5); \
	SPLIT_LIMB(pointer, 3, Y6, Y7); \
	SPLIT_LIMB(pointer, 4, Y8, Y9)

#define SAVE(x, index) VMOVDQA x, (32*index)(SI)

#define SAVE_DOUBLE(x, index) \
	VPADDQ x, x, SCRATCH; \
	SAVE(SCRATCH, index)

// TERM adds x times a saved digit to sum.
#define TERM(x, index, sum) \
	VPMULUDQ (32*index)(SI), x, SCRATCH; \
	VPADDQ   SCRATCH, sum, sum

#define SQUARE_TERM(x, sum) \
	VPMULUDQ x, x, SCRATCH; \
	VPADDQ   SCRATCH, sum, sum

#define START_COLUMNS \
	VPXOR ODD, ODD, ODD;       \
	VPXOR HIGH, HIGH, HIGH;    \
	VPXOR DIGIT, DIGIT, DIGIT; \
	VPXOR LIMB, LIMB, LIMB

// FOLD takes the digit of column k + 10 from HIGH < 2^56, and leaves its carry there. As 2^260 = 16C = 0x3d10 + 2^10 * 2^26,
// low column k gets 0x3d10 times that digit and 2^10 times the previous one: less than 2^41 together.
#define FOLD(sum) \
	VPSLLQ   $10, DIGIT, SCRATCH;          \
	VPADDQ   SCRATCH, sum, sum;            \
	VPAND    DIGIT_MASK, HIGH, DIGIT;      \
	VPSRLQ   $26, HIGH, HIGH;              \
	VPMULUDQ FOLD_260_LOW, DIGIT, SCRATCH; \
	VPADDQ   SCRATCH, sum, sum

// FINISH_LIMB adds the low 26 bits of ODD to the upper half of LIMB, which it saves below 11 * 2^52. The other bits of
// ODD, less than 2^30, start the next limb.
#define FINISH_LIMB(limb) \
	VPAND  DIGIT_MASK, ODD, SCRATCH; \
	VPSLLQ $26, SCRATCH, SCRATCH;    \
	VPADDQ SCRATCH, LIMB, LIMB;      \
	SAVE(LIMB, (10+limb));           \
	VPSRLQ $26, ODD, LIMB;           \
	VPXOR  ODD, ODD, ODD

// FINISH_COLUMNS loads the limbs, and folds what has weight 2^260. Column 18 is below 2^46, so the last DIGIT is below
// 2^21 and HIGH is zero. The overflow LIMB + 2^10 * DIGIT is therefore below 2^32. Its product with 16C = 0x3d10 + 2^36
// adds less than 2^53 to Y0 and less than 2^16 to Y1, which leaves every limb below 13 * 2^52.
#define FINISH_COLUMNS \
	VPSLLQ   $10, DIGIT, DIGIT;           \
	VPADDQ   DIGIT, LIMB, LIMB;           \
	VPMULUDQ FOLD_260_LOW, LIMB, Y0;      \
	VPAND    MASK_16, LIMB, SCRATCH;      \
	VPSLLQ   $36, SCRATCH, SCRATCH;       \
	VPADDQ   SCRATCH, Y0, Y0;             \
	VPSRLQ   $16, LIMB, Y1;               \
	VPADDQ   (32*10)(SI), Y0, Y0;         \
	VPADDQ   (32*11)(SI), Y1, Y1;         \
	VMOVDQA  (32*12)(SI), Y2;             \
	VMOVDQA  (32*13)(SI), Y3;             \
	VMOVDQA  (32*14)(SI), Y4

// PRODUCT sets Y0 to Y4 to a*b. For k from 0 to 9 it computes column k + 10, folds it, and computes column k.
#define PRODUCT(a, b) \
	SPLIT(b);                                                                                      \
	SAVE(Y0, 0); SAVE(Y1, 1); SAVE(Y2, 2); SAVE(Y3, 3); SAVE(Y4, 4);                               \
	SAVE(Y5, 5); SAVE(Y6, 6); SAVE(Y7, 7); SAVE(Y8, 8); SAVE(Y9, 9);                               \
	SPLIT(a);                                                                                      \
	START_COLUMNS;                                                                                 \
	TERM(Y1, 9, HIGH); TERM(Y2, 8, HIGH); TERM(Y3, 7, HIGH); TERM(Y4, 6, HIGH); TERM(Y5, 5, HIGH); \
	TERM(Y6, 4, HIGH); TERM(Y7, 3, HIGH); TERM(Y8, 2, HIGH); TERM(Y9, 1, HIGH);                    \
	FOLD(LIMB);                                                                                    \
	TERM(Y0, 0, LIMB);                                                                             \
	TERM(Y2, 9, HIGH); TERM(Y3, 8, HIGH); TERM(Y4, 7, HIGH); TERM(Y5, 6, HIGH); TERM(Y6, 5, HIGH); \
	TERM(Y7, 4, HIGH); TERM(Y8, 3, HIGH); TERM(Y9, 2, HIGH);                                       \
	FOLD(ODD);                                                                                     \
	TERM(Y0, 1, ODD); TERM(Y1, 0, ODD);                                                            \
	FINISH_LIMB(0);                                                                                \
	TERM(Y3, 9, HIGH); TERM(Y4, 8, HIGH); TERM(Y5, 7, HIGH); TERM(Y6, 6, HIGH); TERM(Y7, 5, HIGH); \
	TERM(Y8, 4, HIGH); TERM(Y9, 3, HIGH);                                                          \
	FOLD(LIMB);                                                                                    \
	TERM(Y0, 2, LIMB); TERM(Y1, 1, LIMB); TERM(Y2, 0, LIMB);                                       \
	TERM(Y4, 9, HIGH); TERM(Y5, 8, HIGH); TERM(Y6, 7, HIGH); TERM(Y7, 6, HIGH); TERM(Y8, 5, HIGH); \
	TERM(Y9, 4, HIGH);                                                                             \
	FOLD(ODD);                                                                                     \
	TERM(Y0, 3, ODD); TERM(Y1, 2, ODD); TERM(Y2, 1, ODD); TERM(Y3, 0, ODD);                        \
	FINISH_LIMB(1);                                                                                \
	TERM(Y5, 9, HIGH); TERM(Y6, 8, HIGH); TERM(Y7, 7, HIGH); TERM(Y8, 6, HIGH); TERM(Y9, 5, HIGH); \
	FOLD(LIMB);                                                                                    \
	TERM(Y0, 4, LIMB); TERM(Y1, 3, LIMB); TERM(Y2, 2, LIMB); TERM(Y3, 1, LIMB); TERM(Y4, 0, LIMB); \
	TERM(Y6, 9, HIGH); TERM(Y7, 8, HIGH); TERM(Y8, 7, HIGH); TERM(Y9, 6, HIGH);                    \
	FOLD(ODD);                                                                                     \
	TERM(Y0, 5, ODD); TERM(Y1, 4, ODD); TERM(Y2, 3, ODD); TERM(Y3, 2, ODD); TERM(Y4, 1, ODD);      \
	TERM(Y5, 0, ODD);                                                                              \
	FINISH_LIMB(2);                                                                                \
	TERM(Y7, 9, HIGH); TERM(Y8, 8, HIGH); TERM(Y9, 7, HIGH);                                       \
	FOLD(LIMB);                                                                                    \
	TERM(Y0, 6, LIMB); TERM(Y1, 5, LIMB); TERM(Y2, 4, LIMB); TERM(Y3, 3, LIMB); TERM(Y4, 2, LIMB); \
	TERM(Y5, 1, LIMB); TERM(Y6, 0, LIMB);                                                          \
	TERM(Y8, 9, HIGH); TERM(Y9, 8, HIGH);                                                          \
	FOLD(ODD);                                                                                     \
	TERM(Y0, 7, ODD); TERM(Y1, 6, ODD); TERM(Y2, 5, ODD); TERM(Y3, 4, ODD); TERM(Y4, 3, ODD);      \
	TERM(Y5, 2, ODD); TERM(Y6, 1, ODD); TERM(Y7, 0, ODD);                                          \
	FINISH_LIMB(3);                                                                                \
	TERM(Y9, 9, HIGH);                                                                             \
	FOLD(LIMB);                                                                                    \
	TERM(Y0, 8, LIMB); TERM(Y1, 7, LIMB); TERM(Y2, 6, LIMB); TERM(Y3, 5, LIMB); TERM(Y4, 4, LIMB); \
	TERM(Y5, 3, LIMB); TERM(Y6, 2, LIMB); TERM(Y7, 1, LIMB); TERM(Y8, 0, LIMB);                    \
	FOLD(ODD);                                                                                     \
	TERM(Y0, 9, ODD); TERM(Y1, 8, ODD); TERM(Y2, 7, ODD); TERM(Y3, 6, ODD); TERM(Y4, 5, ODD);      \
	TERM(Y5, 4, ODD); TERM(Y6, 3, ODD); TERM(Y7, 2, ODD); TERM(Y8, 1, ODD); TERM(Y9, 0, ODD);      \
	FINISH_LIMB(4);                                                                                \
	FINISH_COLUMNS

// SQUARE gives the same columns as PRODUCT(a, a). The saved digits are doubled, and each pair occurs once.
#define SQUARE(a) \
	SPLIT(a);                                                                                           \
	SAVE_DOUBLE(Y1, 1); SAVE_DOUBLE(Y2, 2); SAVE_DOUBLE(Y3, 3); SAVE_DOUBLE(Y4, 4); SAVE_DOUBLE(Y5, 5); \
	SAVE_DOUBLE(Y6, 6); SAVE_DOUBLE(Y7, 7); SAVE_DOUBLE(Y8, 8); SAVE_DOUBLE(Y9, 9);                     \
	START_COLUMNS;                                                                                      \
	TERM(Y1, 9, HIGH); TERM(Y2, 8, HIGH); TERM(Y3, 7, HIGH); TERM(Y4, 6, HIGH); SQUARE_TERM(Y5, HIGH);  \
	FOLD(LIMB);                                                                                         \
	SQUARE_TERM(Y0, LIMB);                                                                              \
	TERM(Y2, 9, HIGH); TERM(Y3, 8, HIGH); TERM(Y4, 7, HIGH); TERM(Y5, 6, HIGH);                         \
	FOLD(ODD);                                                                                          \
	TERM(Y0, 1, ODD);                                                                                   \
	FINISH_LIMB(0);                                                                                     \
	TERM(Y3, 9, HIGH); TERM(Y4, 8, HIGH); TERM(Y5, 7, HIGH); SQUARE_TERM(Y6, HIGH);                     \
	FOLD(LIMB);                                                                                         \
	TERM(Y0, 2, LIMB); SQUARE_TERM(Y1, LIMB);                                                           \
	TERM(Y4, 9, HIGH); TERM(Y5, 8, HIGH); TERM(Y6, 7, HIGH);                                            \
	FOLD(ODD);                                                                                          \
	TERM(Y0, 3, ODD); TERM(Y1, 2, ODD);                                                                 \
	FINISH_LIMB(1);                                                                                     \
	TERM(Y5, 9, HIGH); TERM(Y6, 8, HIGH); SQUARE_TERM(Y7, HIGH);                                        \
	FOLD(LIMB);                                                                                         \
	TERM(Y0, 4, LIMB); TERM(Y1, 3, LIMB); SQUARE_TERM(Y2, LIMB);                                        \
	TERM(Y6, 9, HIGH); TERM(Y7, 8, HIGH);                                                               \
	FOLD(ODD);                                                                                          \
	TERM(Y0, 5, ODD); TERM(Y1, 4, ODD); TERM(Y2, 3, ODD);                                               \
	FINISH_LIMB(2);                                                                                     \
	TERM(Y7, 9, HIGH); SQUARE_TERM(Y8, HIGH);                                                           \
	FOLD(LIMB);                                                                                         \
	TERM(Y0, 6, LIMB); TERM(Y1, 5, LIMB); TERM(Y2, 4, LIMB); SQUARE_TERM(Y3, LIMB);                     \
	TERM(Y8, 9, HIGH);                                                                                  \
	FOLD(ODD);                                                                                          \
	TERM(Y0, 7, ODD); TERM(Y1, 6, ODD); TERM(Y2, 5, ODD); TERM(Y3, 4, ODD);                             \
	FINISH_LIMB(3);                                                                                     \
	SQUARE_TERM(Y9, HIGH);                                                                              \
	FOLD(LIMB);                                                                                         \
	TERM(Y0, 8, LIMB); TERM(Y1, 7, LIMB); TERM(Y2, 6, LIMB); TERM(Y3, 5, LIMB); SQUARE_TERM(Y4, LIMB);  \
	FOLD(ODD);                                                                                          \
	TERM(Y0, 9, ODD); TERM(Y1, 8, ODD); TERM(Y2, 7, ODD); TERM(Y3, 6, ODD); TERM(Y4, 5, ODD);           \
	FINISH_LIMB(4);                                                                                     \
	FINISH_COLUMNS

// ADD_LIMB_MULTIPLE adds the signed FACTOR times one limb to sum, modulo 2^64. VPMULDQ multiplies signed 32-bit values.
#define ADD_LIMB_MULTIPLE(pointer, limb, sum) \
	SPLIT_LIMB(pointer, limb, SCRATCH, UPPER); \
	VPMULDQ FACTOR, SCRATCH, SCRATCH;          \
	VPMULDQ FACTOR, UPPER, UPPER;              \
	VPSLLQ  $26, UPPER, UPPER;                 \
	VPADDQ  SCRATCH, sum, sum;                 \
	VPADDQ  UPPER, sum, sum

// With factors whose magnitudes sum to at most 15, ADD_MULTIPLE adds less than 15 * 2^52 in magnitude, and to Y4 less
// than 15 * 2^49.
#define ADD_MULTIPLE(pointer) \
	ADD_LIMB_MULTIPLE(pointer, 0, Y0); \
	ADD_LIMB_MULTIPLE(pointer, 1, Y1); \
	ADD_LIMB_MULTIPLE(pointer, 2, Y2); \
	ADD_LIMB_MULTIPLE(pointer, 3, Y3); \
	ADD_LIMB_MULTIPLE(pointer, 4, Y4)

// The bias is 32p, whose limbs exceed what ADD_MULTIPLE can subtract. With both, a limb is below (13 + 15 + 32) * 2^52 < 2^58.
#define ADD_BIAS \
	VPADDQ BIAS_LOW, Y0, Y0;    \
	VPADDQ BIAS_MIDDLE, Y1, Y1; \
	VPADDQ BIAS_MIDDLE, Y2, Y2; \
	VPADDQ BIAS_MIDDLE, Y3, Y3; \
	VPADDQ BIAS_HIGH, Y4, Y4

#define LOAD_BIAS \
	VMOVDQU BIAS_LOW, Y0;    \
	VMOVDQU BIAS_MIDDLE, Y1; \
	VMOVDQU BIAS_MIDDLE, Y2; \
	VMOVDQU BIAS_MIDDLE, Y3; \
	VMOVDQU BIAS_HIGH, Y4

// STORE_LIMB stores the low 52 bits of a limb, and adds the others to the next.
#define STORE_LIMB(limb, low, high) \
	VPSRLQ  $52, low, SCRATCH;   \
	VPADDQ  SCRATCH, high, high; \
	VPAND   MASK_52, low, low;   \
	VMOVDQU low, (64*limb)(DI)(R8*1)

// STORE_NORMALIZED reduces limbs below 2^58 to an element at DI. The bits of Y4 above bit 47 have weight 2^256 and are
// below 2^10, so their product with C adds less than 2^43 to Y0. Each carry is then at most 2^7, and Y4 < 2^48 + 2^7.
#define STORE_NORMALIZED \
	VPSRLQ   $48, Y4, UPPER;               \
	VPAND    MASK_48, Y4, Y4;              \
	VPMULUDQ FOLD_256_LOW, UPPER, SCRATCH; \
	VPSLLQ   $32, UPPER, UPPER;            \
	VPADDQ   SCRATCH, Y0, Y0;              \
	VPADDQ   UPPER, Y0, Y0;                \
	STORE_LIMB(0, Y0, Y1);                 \
	STORE_LIMB(1, Y1, Y2);                 \
	STORE_LIMB(2, Y2, Y3);                 \
	STORE_LIMB(3, Y3, Y4);                 \
	VMOVDQU  Y4, (64*4)(DI)(R8*1)

// func multiplyAVX2(result, a, b *element)
TEXT ·multiplyAVX2(SB), 0, $512-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	ALIGN_SCRATCH
	XORQ R8, R8

pass:
	START_PASS
	PRODUCT(AX, BX)
	STORE_NORMALIZED
	NEXT_PASS(pass)
	RET

// func squareAVX2(result, a *element)
TEXT ·squareAVX2(SB), 0, $512-16
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), AX
	ALIGN_SCRATCH
	XORQ R8, R8

pass:
	START_PASS
	SQUARE(AX)
	STORE_NORMALIZED
	NEXT_PASS(pass)
	RET

// func multiplyAddAVX2(result, a, b *element, k int64, c *element)
TEXT ·multiplyAddAVX2(SB), 0, $512-40
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ b+16(FP), BX
	MOVQ c+32(FP), CX
	ALIGN_SCRATCH
	XORQ R8, R8

pass:
	START_PASS
	PRODUCT(AX, BX)
	ADD_BIAS
	VPBROADCASTQ k+24(FP), FACTOR
	ADD_MULTIPLE(CX)
	STORE_NORMALIZED
	NEXT_PASS(pass)
	RET

// func squareAddAVX2(result, a *element, k int64, c *element)
TEXT ·squareAddAVX2(SB), 0, $512-32
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), AX
	MOVQ c+24(FP), CX
	ALIGN_SCRATCH
	XORQ R8, R8

pass:
	START_PASS
	SQUARE(AX)
	ADD_BIAS
	VPBROADCASTQ k+16(FP), FACTOR
	ADD_MULTIPLE(CX)
	STORE_NORMALIZED
	NEXT_PASS(pass)
	RET

// func combineAVX2(result *element, j int64, a *element, k int64, b *element)
TEXT ·combineAVX2(SB), NOSPLIT, $0-40
	MOVQ result+0(FP), DI
	MOVQ a+16(FP), AX
	MOVQ b+32(FP), BX
	XORQ R8, R8

pass:
	START_PASS
	LOAD_BIAS
	VPBROADCASTQ j+8(FP), FACTOR
	ADD_MULTIPLE(AX)
	VPBROADCASTQ k+24(FP), FACTOR
	ADD_MULTIPLE(BX)
	STORE_NORMALIZED
	NEXT_PASS(pass)
	RET

// func scaleLanesAVX2(e *element, factors *[8]int64)
TEXT ·scaleLanesAVX2(SB), NOSPLIT, $0-16
	MOVQ e+0(FP), DI
	MOVQ factors+8(FP), AX
	XORQ R8, R8

pass:
	START_PASS
	LOAD_BIAS
	VMOVDQU (AX)(R8*1), FACTOR
	ADD_MULTIPLE(DI)
	STORE_NORMALIZED
	NEXT_PASS(pass)
	RET
