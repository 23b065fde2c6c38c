#include "go_asm.h"
#include "textflag.h"

// The compression function of FIPS 180-4, section 6.2.2, in sixteen independent lanes.
//
//	Z0-Z7    the working variables a to h; each round rotates their names
//	Z8-Z10   temporaries
//	Z11-Z13  the permutations for LOAD and ZIP
//	Z16-Z31  the last sixteen words of the message schedule

// Truth tables of VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// LOAD reads the block of one lane as big-endian words.
#define LOAD(lane, w) \
	MOVQ      (8*lane)(SI), AX; \
	VMOVDQU32 (AX), w;          \
	VPSHUFB   Z11, w, w

// ZIP interleaves the low halves of x and y into x, and their high halves into y. That moves the top bit of a word's
// index into the register's number, and the register's bit to the bottom of the index. Doing so for each bit of the
// register's number, from the top, transposes the sixteen registers.
#define ZIP(x, y) \
	VMOVDQA32 x, Z8;     \
	VPERMT2D  y, Z12, x; \
	VPERMT2D  Z8, Z13, y

// START reads one word of the state, which is the initial one in the lanes of K1.
#define START(word, v) \
	VMOVDQU32    (64*word)(DI), v;                          \
	VPBROADCASTD (constants_initialState+4*word)(BX), K1, v; \
	VMOVDQU32    v, (64*word)(DI)

#define FINISH(word, v) \
	VPADDD    (64*word)(DI), v, v; \
	VMOVDQU32 v, (64*word)(DI)

// ADD_SIGMA adds to sum the XOR of two rotations of x and a third rotation or shift.
#define ADD_SIGMA(x, first, second, THIRD_INSTRUCTION, third, sum) \
	VPRORD            $first, x, Z8;     \
	VPRORD            $second, x, Z9;    \
	THIRD_INSTRUCTION $third, x, Z10;    \
	VPTERNLOGD        XOR3, Z10, Z9, Z8; \
	VPADDD            Z8, sum, sum

// ADD_FUNCTION adds to sum a bitwise function of x, y and z.
#define ADD_FUNCTION(table, x, y, z, sum) \
	VMOVDQA32  x, Z8;           \
	VPTERNLOGD table, z, y, Z8; \
	VPADDD     Z8, sum, sum

// ROUND leaves the next a in h, and the next e in d. DX points to the constants of these sixteen rounds.
#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*index)(DX), w, Z8;   \
	VPADDD      Z8, h, h;               \
	ADD_FUNCTION(CHOOSE, e, f, g, h);   \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD      h, d, d;                \
	ADD_FUNCTION(MAJORITY, a, b, c, h); \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

// SCHEDULE replaces W[t-16] by W[t]. The other arguments are W[t-15], W[t-7] and W[t-2].
#define SCHEDULE(w16, w15, w7, w2) \
	VPADDD w7, w16, w16;                   \
	ADD_SIGMA(w15, 7, 18, VPSRLD, 3, w16); \
	ADD_SIGMA(w2, 17, 19, VPSRLD, 10, w16)

// func compress(state *[8][16]uint32, blocks *[16]*block, startingLanes uint16, c *constants)
TEXT ·compress(SB), NOSPLIT, $0-32
	MOVQ      state+0(FP), DI
	MOVQ      blocks+8(FP), SI
	MOVWLZX   startingLanes+16(FP), AX
	MOVQ      c+24(FP), BX
	KMOVW     AX, K1
	VMOVDQU32 constants_byteSwap(BX), Z11
	VMOVDQU32 constants_zipLow(BX), Z12
	VMOVDQU32 constants_zipHigh(BX), Z13

	LOAD(0, Z16); LOAD(1, Z17); LOAD(2, Z18); LOAD(3, Z19)
	LOAD(4, Z20); LOAD(5, Z21); LOAD(6, Z22); LOAD(7, Z23)
	LOAD(8, Z24); LOAD(9, Z25); LOAD(10, Z26); LOAD(11, Z27)
	LOAD(12, Z28); LOAD(13, Z29); LOAD(14, Z30); LOAD(15, Z31)

	ZIP(Z16, Z24); ZIP(Z17, Z25); ZIP(Z18, Z26); ZIP(Z19, Z27)
	ZIP(Z20, Z28); ZIP(Z21, Z29); ZIP(Z22, Z30); ZIP(Z23, Z31)

	ZIP(Z16, Z20); ZIP(Z17, Z21); ZIP(Z18, Z22); ZIP(Z19, Z23)
	ZIP(Z24, Z28); ZIP(Z25, Z29); ZIP(Z26, Z30); ZIP(Z27, Z31)

	ZIP(Z16, Z18); ZIP(Z17, Z19); ZIP(Z20, Z22); ZIP(Z21, Z23)
	ZIP(Z24, Z26); ZIP(Z25, Z27); ZIP(Z28, Z30); ZIP(Z29, Z31)

	ZIP(Z16, Z17); ZIP(Z18, Z19); ZIP(Z20, Z21); ZIP(Z22, Z23)
	ZIP(Z24, Z25); ZIP(Z26, Z27); ZIP(Z28, Z29); ZIP(Z30, Z31)

	START(0, Z0); START(1, Z1); START(2, Z2); START(3, Z3)
	START(4, Z4); START(5, Z5); START(6, Z6); START(7, Z7)
	LEAQ constants_rounds(BX), DX
	MOVQ $4, CX

sixteenRounds:
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	DECQ CX
	JZ   finish

	SCHEDULE(Z16, Z17, Z25, Z30)
	SCHEDULE(Z17, Z18, Z26, Z31)
	SCHEDULE(Z18, Z19, Z27, Z16)
	SCHEDULE(Z19, Z20, Z28, Z17)
	SCHEDULE(Z20, Z21, Z29, Z18)
	SCHEDULE(Z21, Z22, Z30, Z19)
	SCHEDULE(Z22, Z23, Z31, Z20)
	SCHEDULE(Z23, Z24, Z16, Z21)
	SCHEDULE(Z24, Z25, Z17, Z22)
	SCHEDULE(Z25, Z26, Z18, Z23)
	SCHEDULE(Z26, Z27, Z19, Z24)
	SCHEDULE(Z27, Z28, Z20, Z25)
	SCHEDULE(Z28, Z29, Z21, Z26)
	SCHEDULE(Z29, Z30, Z22, Z27)
	SCHEDULE(Z30, Z31, Z23, Z28)
	SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, DX
	JMP  sixteenRounds

finish:
	FINISH(0, Z0); FINISH(1, Z1); FINISH(2, Z2); FINISH(3, Z3)
	FINISH(4, Z4); FINISH(5, Z5); FINISH(6, Z6); FINISH(7, Z7)
	VZEROUPPER
	RET
