#include "go_asm.h"
#include "textflag.h"

// FIND_MATCH examines the position P, appends a match to OUT if one starts there, and advances P. Whether a position
// matches is not predictable, so it branches only after a match of the greatest length, to continue at the same distance.
// SEARCH starts with the last position of each hash.
#define FIND_MATCH(P, SEARCH, OUT, compare, finished) \
	MOVQ      (SI)(P*1), AX;             \
	IMULQ     R8, AX;                    \
	SHRQ      $(64-const_hashBits), AX;  \
	MOVWLZX   (SEARCH)(AX*2), BX;        \
	MOVW      P, (SEARCH)(AX*2);         \
compare:                                     \
	VMOVDQU64 (SI)(P*1), Z0;             \
	VMOVDQU64 64(SI)(P*1), Z1;           \
	VPCMPUB   $4, (SI)(BX*1), Z0, K1;    \
	VPCMPUB   $4, 64(SI)(BX*1), Z1, K2;  \
	VPCMPEQB  Z0, Z29, K3;               \
	VPORQ     Z0, Z30, Z0;               \
	VPCMPEQB  Z0, Z31, K4;               \
	KORQ      K3, K4, K3;                \
	KMOVQ     K3, DX;                    \
	ANDQ      $-2, DX;                   \
	TZCNTQ    DX, DX;                    \
	KMOVQ     K2, CX;                    \
	TZCNTQ    CX, CX;                    \
	ADDQ      $64, CX;                   \
	KMOVQ     K1, AX;                    \
	TZCNTQ    AX, AX;                    \
	CMOVQCS   CX, AX;                    \
	LEAQ      -1(P), R14;                \
	SUBQ      BX, R14;                   \
	MOVW      P, match_position(OUT);    \
	MOVW      AX, match_length(OUT);     \
	MOVW      R14, match_offset(OUT);    \
	MOVL      $const_wordBytes, CX;      \
	CMPQ      R14, $const_maxDistance;   \
	CMOVQCC   R8, CX;                    \
	LEAQ      match__size(OUT), R14;     \
	CMPQ      AX, CX;                    \
	CMOVQCC   AX, DX;                    \
	CMOVQCC   R14, OUT;                  \
	ADDQ      DX, P;                     \
	CMPQ      DX, $const_overreadBytes;  \
	JNE       finished;                  \
	ADDQ      DX, BX;                    \
	CMPQ      P, search_end(SEARCH);     \
	JLT       compare;                   \
finished:

#define PREPARE_SEARCH \
	MOVQ         $0x9e3779b97f4a7c15, R8; \
	MOVL         $0x22, AX;               \
	VPBROADCASTB AX, Z29;                 \
	MOVL         $1, AX;                  \
	VPBROADCASTB AX, Z30;                 \
	MOVL         $0x2f, AX;               \
	VPBROADCASTB AX, Z31

// func findMatches(input *byte, s *search)
TEXT ·findMatches(SB), NOSPLIT, $0-16
	MOVQ input+0(FP), SI
	MOVQ s+8(FP), DI
	MOVQ search_position(DI), R9
	MOVQ search_next(DI), R10
	PREPARE_SEARCH
	JMP  check

loop:
	FIND_MATCH(R9, DI, R10, compareFirst, finishedFirst)

check:
	CMPQ R9, search_end(DI)
	JLT  loop
	MOVQ R9, search_position(DI)
	MOVQ R10, search_next(DI)
	VZEROUPPER
	RET

// func findMatchesInPair(input *byte, first, second *search)
TEXT ·findMatchesInPair(SB), NOSPLIT, $0-24
	MOVQ input+0(FP), SI
	MOVQ first+8(FP), DI
	MOVQ second+16(FP), R11
	MOVQ search_position(DI), R9
	MOVQ search_next(DI), R10
	MOVQ search_position(R11), R12
	MOVQ search_next(R11), R13
	PREPARE_SEARCH
	JMP  check

loop:
	FIND_MATCH(R9, DI, R10, compareFirst, finishedFirst)
	FIND_MATCH(R12, R11, R13, compareSecond, finishedSecond)

check:
	CMPQ R9, search_end(DI)
	JGE  done
	CMPQ R12, search_end(R11)
	JLT  loop

done:
	MOVQ R9, search_position(DI)
	MOVQ R10, search_next(DI)
	MOVQ R12, search_position(R11)
	MOVQ R13, search_next(R11)
	VZEROUPPER
	RET

// func buildSlots(input *byte, matches []match, codes *codeSet, slots *byte, matchWords *uint64) (slotBytes, covered int)
TEXT ·buildSlots(SB), NOSPLIT, $8-72
	MOVQ input+0(FP), SI
	MOVQ matches_base+8(FP), R8
	MOVQ matches_len+16(FP), AX
	IMUL3Q $match__size, AX, AX
	ADDQ R8, AX
	MOVQ AX, end-8(SP)
	MOVQ codes+32(FP), R9
	MOVQ slots+40(FP), DI
	MOVQ matchWords+48(FP), R10
	XORL R11, R11 // The end of the previous match.
	JMP  check

loop:
	MOVWLZX match_position(R8), AX
	MOVWLZX match_length(R8), R12
	MOVWLZX match_offset(R8), R13
	ADDQ    $match__size, R8
	LEAQ    (SI)(R11*1), R14 // The literals.
	MOVQ    AX, CX
	SUBQ    R11, CX          // Their number.
	LEAQ    (AX)(R12*1), R11

	// Extend the match backwards by up to 32 literals. The mask keeps both loads inside the input.
	LEAQ       -1(AX), BX
	SUBQ       R13, BX
	MOVL       $32, DX
	CMPQ       CX, DX
	CMOVQCS    CX, DX
	CMPQ       BX, DX
	CMOVQCS    BX, DX
	MOVQ       $0xffffffff00000000, R15
	SHRXQ      DX, R15, DX
	KMOVD      DX, K1
	VMOVDQU8.Z -32(SI)(AX*1), K1, Y0
	VMOVDQU8.Z -32(SI)(BX*1), K1, Y1
	VPCMPEQB   Y0, Y1, K1, K2
	KMOVD      K2, DX
	NOTL       DX
	LZCNTL     DX, DX
	SUBQ       DX, CX
	ADDQ       DX, R12
	CMPQ       CX, $64
	JHI        copyLong

copyLast:
	MOVQ       $-1, AX
	BZHIQ      CX, AX, AX
	KMOVQ      AX, K1
	VMOVDQU8.Z (R14), K1, Z0
	VMOVDQU64  Z0, (DI)
	ADDQ       $3, CX
	ANDQ       $-4, CX
	MOVL       $0, (DI)(CX*1)
	LEAQ       4(DI)(CX*1), DI

	// As in splitDistance and writeMatch. R15 is the number of extra bits.
	MOVQ    R13, R15
	ORQ     $2, R15
	LZCNTL  R15, AX
	MOVL    $30, R15
	SUBL    AX, R15
	SHRXQ   R15, R13, AX
	LEAQ    (AX)(R15*2), AX
	BZHIQ   R15, R13, R13
	MOVL    codeSet_distances(R9)(AX*4), AX
	MOVL    codeSet_lengths(R9)(R12*4), BX
	SHLXQ   AX, R13, R13
	ADDL    AX, R15
	SHRL    $8, AX
	ORQ     AX, R13
	SHLXQ   BX, R13, R13
	SHLQ    $8, R13
	MOVBLZX R15, R15
	ADDQ    R15, BX
	ORQ     BX, R13
	MOVQ    R13, (R10)
	ADDQ    $8, R10

check:
	CMPQ R8, end-8(SP)
	JCS  loop
	SUBQ slots+40(FP), DI
	MOVQ DI, slotBytes+56(FP)
	MOVQ R11, covered+64(FP)
	VZEROUPPER
	RET

copyLong:
	VMOVDQU64 (R14), Z0
	VMOVDQU64 Z0, (DI)
	ADDQ      $64, R14
	ADDQ      $64, DI
	SUBQ      $64, CX
	CMPQ      CX, $64
	JHI       copyLong
	JMP       copyLast

// LOOK_UP sets RESULT to the entries for the bytes of Z0, whose high bits are K1, in a table of four registers.
#define LOOK_UP(T0, T1, T2, T3, RESULT) \
	VMOVDQA64 Z0, RESULT;     \
	VMOVDQA64 Z0, Z4;         \
	VPERMI2B  T1, T0, RESULT; \
	VPERMI2B  T3, T2, Z4;     \
	VMOVDQU8  Z4, K1, RESULT

// WRITE_SLOTS writes eight slots, whose 32 codes and lengths are the words of Z4 and Z5. Z12 has the number of pending
// bits in every lane, and the last lane of Z13 has those bits.
//
// First it joins the codes of each slot, in Z4, and takes those of matches from R10. A prefix sum then gives each slot
// its bit position. A slot passes its incomplete byte to the next, and on to a second if the next completes none.
// Finally the complete bytes, whose number of bits is Z7, are packed.
#define WRITE_SLOTS \
	VPSRLD      $16, Z4, Z6;       \
	VPANDQ      Z28, Z5, Z7;       \
	VPSLLVD     Z7, Z6, Z6;        \
	VPTERNLOGQ  $0xf8, Z28, Z4, Z6; \
	VPSRLD      $16, Z5, Z8;       \
	VPADDD.Z    Z8, Z7, K7, Z7;    \
	VPSRLQ      $32, Z6, Z4;       \
	VPSLLVQ     Z7, Z4, Z4;        \
	VPORD       Z6, Z4, K7, Z4;    \
	VPSADBW     Z15, Z5, Z5;       \
	VPTESTNMQ   Z5, Z5, K2;        \
	VMOVDQU64   (R10), Z6;         \
	VPEXPANDQ.Z Z6, K2, Z6;        \
	KMOVB       K2, AX;            \
	POPCNTL     AX, AX;            \
	LEAQ        (R10)(AX*8), R10;  \
	VPSRLQ      $8, Z6, K2, Z4;    \
	VPTERNLOGQ  $0xf8, Z29, Z6, Z5; \
	VALIGNQ     $7, Z15, Z5, Z6;   \
	VPADDQ      Z5, Z6, Z6;        \
	VALIGNQ     $6, Z15, Z6, Z7;   \
	VPADDQ      Z7, Z6, Z6;        \
	VALIGNQ     $4, Z15, Z6, Z7;   \
	VPADDQ      Z7, Z6, Z6;        \
	VPADDQ      Z12, Z6, Z6;       \
	VPERMQ      Z6, Z30, Z12;      \
	VPANDQ      Z30, Z12, Z12;     \
	VPSUBQ      Z5, Z6, Z6;        \
	VPANDQ      Z30, Z6, Z6;       \
	VPSLLVQ     Z6, Z4, Z4;        \
	VPADDQ      Z5, Z6, Z7;        \
	VPANDNQ     Z7, Z30, Z7;       \
	VPSRLVQ     Z7, Z4, Z6;        \
	VALIGNQ     $7, Z13, Z6, Z6;   \
	VPORQ       Z4, Z6, Z6;        \
	VPSRLVQ     Z7, Z6, Z6;        \
	VALIGNQ     $7, Z13, Z6, Z8;   \
	VMOVDQA64   Z6, Z13;           \
	VPORQ       Z8, Z4, Z4;        \
	VPSLLVQ     Z7, Z31, Z7;       \
	VPTESTNMB   Z7, Z7, K2;        \
	VPCOMPRESSB Z4, K2, Z4;        \
	VMOVDQU64   Z4, (DI);          \
	KMOVQ       K2, AX;            \
	POPCNTQ     AX, AX;            \
	ADDQ        AX, DI

// func writeSlots(tables *slotTables, slots []byte, matchWords *uint64, output *byte, writer *bitWriter) (matchCount int)
TEXT ·writeSlots(SB), NOSPLIT, $0-64
	MOVQ         tables+0(FP), AX
	VMOVDQU64    (slotTables_lowBytes+0)(AX), Z16
	VMOVDQU64    (slotTables_lowBytes+64)(AX), Z17
	VMOVDQU64    (slotTables_lowBytes+128)(AX), Z18
	VMOVDQU64    (slotTables_lowBytes+192)(AX), Z19
	VMOVDQU64    (slotTables_highBytes+0)(AX), Z20
	VMOVDQU64    (slotTables_highBytes+64)(AX), Z21
	VMOVDQU64    (slotTables_highBytes+128)(AX), Z22
	VMOVDQU64    (slotTables_highBytes+192)(AX), Z23
	VMOVDQU64    (slotTables_lengths+0)(AX), Z24
	VMOVDQU64    (slotTables_lengths+64)(AX), Z25
	VMOVDQU64    (slotTables_lengths+128)(AX), Z26
	VMOVDQU64    (slotTables_lengths+192)(AX), Z27
	VMOVDQU64    slotTables_order(AX), Z14
	VPXORQ       Z15, Z15, Z15
	MOVL         $0xffff, AX
	VPBROADCASTD AX, Z28
	MOVL         $0xff, AX
	VPBROADCASTQ AX, Z29
	MOVL         $7, AX
	VPBROADCASTQ AX, Z30
	VPTERNLOGQ   $0xff, Z31, Z31, Z31
	MOVL         $0x5555, AX
	KMOVW        AX, K7

	MOVQ         slots_base+8(FP), SI
	MOVQ         slots_len+16(FP), R8
	ADDQ         SI, R8
	MOVQ         matchWords+32(FP), R10
	MOVQ         writer+48(FP), R9
	MOVQ         output+40(FP), DI
	ADDQ         bitWriter_length(R9), DI
	VPBROADCASTQ bitWriter_pending(R9), Z13
	MOVBLZX      bitWriter_pendingCount(R9), AX
	VPBROADCASTQ AX, Z12
	JMP          check

loop:
	VPERMQ     (SI), Z14, Z0
	ADDQ       $64, SI
	VPMOVB2M   Z0, K1
	LOOK_UP(Z16, Z17, Z18, Z19, Z1)
	LOOK_UP(Z20, Z21, Z22, Z23, Z2)
	LOOK_UP(Z24, Z25, Z26, Z27, Z3)
	VPUNPCKLBW Z2, Z1, Z4
	VPUNPCKLBW Z15, Z3, Z5
	WRITE_SLOTS
	VPUNPCKHBW Z2, Z1, Z4
	VPUNPCKHBW Z15, Z3, Z5
	WRITE_SLOTS

check:
	CMPQ    SI, R8
	JCS     loop
	SUBQ    output+40(FP), DI
	MOVQ    DI, bitWriter_length(R9)
	VALIGNQ $7, Z13, Z13, Z13
	VMOVQ   X13, bitWriter_pending(R9)
	VMOVQ   X12, AX
	MOVB    AX, bitWriter_pendingCount(R9)
	SUBQ    matchWords+32(FP), R10
	SHRQ    $3, R10
	MOVQ    R10, matchCount+56(FP)
	VZEROUPPER
	RET
