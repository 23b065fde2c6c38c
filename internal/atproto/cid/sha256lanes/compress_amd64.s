#include "go_asm.h"
#include "textflag.h"

// The compression function of FIPS 180-4, section 6.2.2, for two independent blocks. Each SHA256RNDS2 depends on the
// previous one of its block, so the two blocks alternate.
//
//	X0               the implicit operand of SHA256RNDS2: words of the schedule plus round constants
//	X1, X2, X3-X6    the first block's working variables, and the last sixteen words of its schedule
//	X7, X8, X9-X12   the same for the second block
//	X13              the permutation for LOAD_WORDS

#define LOAD_WORDS(address, w) \
	MOVOU  address, w; \
	PSHUFB X13, w

#define LOAD(state, block, abef, cdgh, w0, w1, w2, w3) \
	MOVOU 0(state), abef;      \
	MOVOU 16(state), cdgh;     \
	LOAD_WORDS(0(block), w0);  \
	LOAD_WORDS(16(block), w1); \
	LOAD_WORDS(32(block), w2); \
	LOAD_WORDS(48(block), w3)

// ROUNDS runs four rounds. Two rounds turn abef into the next cdgh, so the registers swap roles twice.
// DX points to the constants of these sixteen rounds.
#define ROUNDS(index, w, abef, cdgh) \
	MOVOU       (16*index)(DX), X0; \
	PADDL       w, X0;              \
	SHA256RNDS2 X0, abef, cdgh;     \
	PSHUFD      $0x0e, X0, X0;      \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces the oldest four words, w0, by the four that follow w3.
#define SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;     \
	MOVO       w3, X0;     \
	PALIGNR    $4, w2, X0; \
	PADDL      X0, w0;     \
	SHA256MSG2 w3, w0

#define ADD_STATE(state, abef, cdgh) \
	MOVOU 0(state), X0;  \
	PADDL X0, abef;      \
	MOVOU 16(state), X0; \
	PADDL X0, cdgh

// func compressPair(firstState, secondState *state, firstBlock, secondBlock *block, c *constants)
TEXT ·compressPair(SB), NOSPLIT, $0-40
	MOVQ  firstState+0(FP), SI
	MOVQ  secondState+8(FP), DI
	MOVQ  firstBlock+16(FP), AX
	MOVQ  secondBlock+24(FP), BX
	MOVQ  c+32(FP), DX
	MOVOU constants_byteSwap(DX), X13
	LOAD(SI, AX, X1, X2, X3, X4, X5, X6)
	LOAD(DI, BX, X7, X8, X9, X10, X11, X12)
	ADDQ  $constants_rounds, DX
	MOVQ  $3, CX

sixteenRounds:
	ROUNDS(0, X3, X1, X2); ROUNDS(0, X9, X7, X8)
	SCHEDULE(X3, X4, X5, X6); SCHEDULE(X9, X10, X11, X12)
	ROUNDS(1, X4, X1, X2); ROUNDS(1, X10, X7, X8)
	SCHEDULE(X4, X5, X6, X3); SCHEDULE(X10, X11, X12, X9)
	ROUNDS(2, X5, X1, X2); ROUNDS(2, X11, X7, X8)
	SCHEDULE(X5, X6, X3, X4); SCHEDULE(X11, X12, X9, X10)
	ROUNDS(3, X6, X1, X2); ROUNDS(3, X12, X7, X8)
	SCHEDULE(X6, X3, X4, X5); SCHEDULE(X12, X9, X10, X11)
	ADDQ $64, DX
	DECQ CX
	JNZ  sixteenRounds

	ROUNDS(0, X3, X1, X2); ROUNDS(0, X9, X7, X8)
	ROUNDS(1, X4, X1, X2); ROUNDS(1, X10, X7, X8)
	ROUNDS(2, X5, X1, X2); ROUNDS(2, X11, X7, X8)
	ROUNDS(3, X6, X1, X2); ROUNDS(3, X12, X7, X8)

	ADD_STATE(SI, X1, X2)
	ADD_STATE(DI, X7, X8)
	MOVOU X1, 0(SI)
	MOVOU X2, 16(SI)
	MOVOU X7, 0(DI)
	MOVOU X8, 16(DI)
	RET
