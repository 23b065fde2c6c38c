#include "textflag.h"
#include "go_asm.h"

// func prefetch(address uintptr, byteCount int)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// func prefetchWords(chunks, indexes unsafe.Pointer, count int)
TEXT ·prefetchWords(SB), NOSPLIT, $0-24
	MOVQ chunks+0(FP), DI
	MOVQ indexes+8(FP), SI
	MOVQ count+16(FP), CX

next:
	MOVL       (SI), AX
	MOVL       AX, BX
	SHRL       $const_chunkBits, AX
	ANDL       $(const_ChunkWords-1), BX
	MOVQ       (DI)(AX*8), AX
	PREFETCHT1 (AX)(BX*8)
	ADDQ       $4, SI
	DECQ       CX
	JNZ        next
	RET
