//go:build !purego

#include "textflag.h"

// func elements(table unsafe.Pointer, size uintptr, indexes []uint32)
TEXT ·elements(SB), NOSPLIT, $0-40
	MOVQ table+0(FP), BX
	MOVQ size+8(FP), DX
	MOVQ indexes_base+16(FP), SI
	MOVQ indexes_len+24(FP), CX
	JMP  more

next:
	MOVL       (SI), AX
	IMULQ      DX, AX
	ADDQ       BX, AX
	PREFETCHT0 (AX)
	PREFETCHT0 -1(AX)(DX*1)
	ADDQ       $4, SI

more:
	DECQ CX
	JGE  next
	RET
