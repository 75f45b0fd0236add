//go:build !purego

#include "textflag.h"

// SMEAR copies each bit of AX so many places down, within its byte. The mask has the places that can be reached.
#define SMEAR(by, mask) \
	MOVQ AX, BX;   \
	SHRQ $by, BX;  \
	MOVQ $mask, DX; \
	ANDQ DX, BX;   \
	ORQ  BX, AX

// func putEight(room *[64]byte, numbers *uint64, count int) (length int)
TEXT ·putEight(SB), NOSPLIT, $0-32
	MOVQ        numbers+8(FP), SI
	MOVQ        count+16(FP), CX
	MOVL        $1, AX
	SHLL        CX, AX
	DECL        AX
	KMOVW       AX, K1
	VMOVDQU64.Z (SI), K1, Z16

	VPSRLQ   $56, Z16, Z17
	VPTESTMQ Z17, Z17, K2
	KORTESTW K2, K2
	JNZ      long

	// Each byte gets seven bits of its number.
	MOVQ           $0x312a231c150e0700, AX
	VPBROADCASTQ   AX, Z17
	VPMULTISHIFTQB Z16, Z17, Z16
	MOVL           $0x7f, AX
	VPBROADCASTB   AX, Z17
	VPANDQ         Z17, Z16, Z16

	// AX gets a bit for each byte that is not zero, or lies below such a one in its number.
	VPTESTMB Z16, Z16, K2
	KMOVQ    K2, AX
	SMEAR(1, 0x7f7f7f7f7f7f7f7f)
	SMEAR(2, 0x3f3f3f3f3f3f3f3f)
	SMEAR(4, 0x0f0f0f0f0f0f0f0f)

	// All but the highest of those say that more follows.
	MOVQ         AX, BX
	SHRQ         $1, BX
	MOVQ         $0x7f7f7f7f7f7f7f7f, DX
	ANDQ         DX, BX
	KMOVQ        BX, K2
	MOVL         $0x80, BX
	VPBROADCASTB BX, Z17
	VPADDB       Z17, Z16, K2, Z16

	// A zero has one byte too. The shift is by 64 less eight times the count.
	MOVQ $0x0101010101010101, DX
	SHLQ $3, CX
	NEGQ CX
	SHRQ CX, DX
	ORQ  DX, AX

	KMOVQ         AX, K2
	VPCOMPRESSB   Z16, K2, Z16
	MOVQ          room+0(FP), DI
	VMOVDQU64     Z16, (DI)
	POPCNTQ       AX, AX
	MOVQ          AX, length+24(FP)
	RET

long:
	MOVQ $0, length+24(FP)
	RET
