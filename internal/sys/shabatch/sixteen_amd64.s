//go:build !purego

#include "textflag.h"

// Each register holds one word of sixteen messages. The state is in Z0 to Z7, and
// sixteen words of the schedule are in Z16 to Z31. Z8 to Z11 are scratch.

// XOR3 leaves in Z8 the exclusive or of Z8, Z9 and Z10.
#define XOR3 VPTERNLOGD $0x96, Z10, Z9, Z8

// SIGMA leaves in Z8 the exclusive or of three rotations.
#define SIGMA(i, j, k, x) \
	VPRORD $i, x, Z8;  \
	VPRORD $j, x, Z9;  \
	VPRORD $k, x, Z10; \
	XOR3

// ROUND does one round, with the constant at offset k. It leaves the new a in h, and the new e in d.
#define ROUND(k, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST k(R8), w, Z11;    \
	VPADDD      Z11, h, h;        \
	VMOVDQA32   e, Z11;           \
	VPTERNLOGD  $0xca, g, f, Z11; \
	VPADDD      Z11, h, h;        \
	SIGMA(6, 11, 25, e);          \
	VPADDD      Z8, h, h;         \
	VPADDD      h, d, d;          \
	VMOVDQA32   a, Z11;           \
	VPTERNLOGD  $0xe8, c, b, Z11; \
	SIGMA(2, 13, 22, a);          \
	VPADDD      Z11, Z8, Z8;      \
	VPADDD      Z8, h, h

// MIX adds to w two rotations and a shift of x.
#define MIX(i, j, k, x, w) \
	VPRORD $i, x, Z8;  \
	VPRORD $j, x, Z9;  \
	VPSRLD $k, x, Z10; \
	XOR3;              \
	VPADDD Z8, w, w

// SCHEDULE replaces the oldest word, w0, by the next.
#define SCHEDULE(w0, w1, w9, w14) \
	MIX(7, 18, 3, w1, w0); \
	VPADDD w9, w0, w0;     \
	MIX(17, 19, 10, w14, w0)

#define UNSCHEDULED(w0, w1, w9, w14)

// SIXTEEN_ROUNDS follows each with NEXT, which may replace the word that it used.
#define SIXTEEN_ROUNDS(NEXT) \
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7);  NEXT(Z16, Z17, Z25, Z30); \
	ROUND(4, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6);  NEXT(Z17, Z18, Z26, Z31); \
	ROUND(8, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5);  NEXT(Z18, Z19, Z27, Z16); \
	ROUND(12, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); NEXT(Z19, Z20, Z28, Z17); \
	ROUND(16, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); NEXT(Z20, Z21, Z29, Z18); \
	ROUND(20, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); NEXT(Z21, Z22, Z30, Z19); \
	ROUND(24, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); NEXT(Z22, Z23, Z31, Z20); \
	ROUND(28, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); NEXT(Z23, Z24, Z16, Z21); \
	ROUND(32, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); NEXT(Z24, Z25, Z17, Z22); \
	ROUND(36, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); NEXT(Z25, Z26, Z18, Z23); \
	ROUND(40, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); NEXT(Z26, Z27, Z19, Z24); \
	ROUND(44, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); NEXT(Z27, Z28, Z20, Z25); \
	ROUND(48, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); NEXT(Z28, Z29, Z21, Z26); \
	ROUND(52, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); NEXT(Z29, Z30, Z22, Z27); \
	ROUND(56, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); NEXT(Z30, Z31, Z23, Z28); \
	ROUND(60, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); NEXT(Z31, Z16, Z24, Z29)

// EACH_STATE gives DO each word of the state, and its position.
#define EACH_STATE(DO) \
	DO(0, Z0); DO(1, Z1); DO(2, Z2); DO(3, Z3); DO(4, Z4); DO(5, Z5); DO(6, Z6); DO(7, Z7)

// EACH_WORD does the same for the schedule.
#define EACH_WORD(DO) \
	DO(0, Z16); DO(1, Z17); DO(2, Z18); DO(3, Z19); DO(4, Z20); DO(5, Z21); DO(6, Z22); DO(7, Z23); \
	DO(8, Z24); DO(9, Z25); DO(10, Z26); DO(11, Z27); DO(12, Z28); DO(13, Z29); DO(14, Z30); DO(15, Z31)

#define BEGIN(i, z) VPBROADCASTD ·initialWords+(4*i)(SB), z
#define SAVE(i, z) VMOVDQU32 z, (64*i)(R9)
#define ADD_SAVED(i, z) VPADDD (64*i)(R9), z, z
#define CLEAR(i, z) VPXORD z, z, z
#define SWAP_BYTES(i, z) VPSHUFB Z12, z, z

// LOAD reads the next message's block. They lie DX bytes apart.
#define LOAD(i, z) \
	VMOVDQU32 (SI), z; \
	ADDQ      DX, SI

// TURN_WORDS transposes four words by four within each quarter of the registers.
#define TURN_WORDS(a, b, c, d) \
	VPUNPCKLDQ  b, a, Z8;   \
	VPUNPCKHDQ  b, a, Z9;   \
	VPUNPCKLDQ  d, c, Z10;  \
	VPUNPCKHDQ  d, c, Z11;  \
	VPUNPCKLQDQ Z10, Z8, a; \
	VPUNPCKHQDQ Z10, Z8, b; \
	VPUNPCKLQDQ Z11, Z9, c; \
	VPUNPCKHQDQ Z11, Z9, d

// TURN_QUARTERS transposes the quarters themselves.
#define TURN_QUARTERS(a, b, c, d) \
	VSHUFI32X4 $0x44, b, a, Z8;   \
	VSHUFI32X4 $0xee, b, a, Z9;   \
	VSHUFI32X4 $0x44, d, c, Z10;  \
	VSHUFI32X4 $0xee, d, c, Z11;  \
	VSHUFI32X4 $0x88, Z10, Z8, a; \
	VSHUFI32X4 $0xdd, Z10, Z8, b; \
	VSHUFI32X4 $0x88, Z11, Z9, c; \
	VSHUFI32X4 $0xdd, Z11, Z9, d

// load fills the schedule from sixteen blocks, of which SI points to the first.
TEXT load<>(SB), NOSPLIT|NOFRAME, $0
	EACH_WORD(LOAD)
	VBROADCASTI32X4 ·reverseWords(SB), Z12
	EACH_WORD(SWAP_BYTES)
	TURN_WORDS(Z16, Z17, Z18, Z19)
	TURN_WORDS(Z20, Z21, Z22, Z23)
	TURN_WORDS(Z24, Z25, Z26, Z27)
	TURN_WORDS(Z28, Z29, Z30, Z31)
	TURN_QUARTERS(Z16, Z20, Z24, Z28)
	TURN_QUARTERS(Z17, Z21, Z25, Z29)
	TURN_QUARTERS(Z18, Z22, Z26, Z30)
	TURN_QUARTERS(Z19, Z23, Z27, Z31)
	RET

// compress adds the schedule's block to the state. R9 points to 512 spare bytes.
TEXT compress<>(SB), NOSPLIT|NOFRAME, $0
	EACH_STATE(SAVE)
	LEAQ ·roundConstants(SB), R8
	MOVQ $3, AX

scheduled:
	SIXTEEN_ROUNDS(SCHEDULE)
	ADDQ $64, R8
	DECQ AX
	JNZ  scheduled

	SIXTEEN_ROUNDS(UNSCHEDULED)
	EACH_STATE(ADD_SAVED)
	RET

// STORE writes the hash of message 4*quarter+i.
#define STORE(quarter, i, front, back) \
	MOVQ          (32*quarter+8*i)(DI), AX; \
	VEXTRACTI32X4 $quarter, front, (AX);    \
	VEXTRACTI32X4 $quarter, back, 16(AX)

#define STORE_FOUR(quarter) \
	STORE(quarter, 0, Z0, Z4); STORE(quarter, 1, Z1, Z5); STORE(quarter, 2, Z2, Z6); STORE(quarter, 3, Z3, Z7)

// store writes the state as hashes, through the sixteen pointers at DI. It follows a load.
TEXT store<>(SB), NOSPLIT|NOFRAME, $0
	EACH_STATE(SWAP_BYTES)
	TURN_WORDS(Z0, Z1, Z2, Z3)
	TURN_WORDS(Z4, Z5, Z6, Z7)
	STORE_FOUR(0)
	STORE_FOUR(1)
	STORE_FOUR(2)
	STORE_FOUR(3)
	VZEROUPPER
	RET

// SPARE points R9 to an aligned part of the frame.
#define SPARE \
	LEAQ 63(SP), R9; \
	ANDQ $~63, R9

// func hashSixteen(sums *[16]*[32]byte, padded *[16 * 128]byte, blocks int)
TEXT ·hashSixteen(SB), 0, $576-24
	MOVQ padded+8(FP), BX
	MOVQ blocks+16(FP), CX
	MOVQ $128, DX
	SPARE
	EACH_STATE(BEGIN)

block:
	MOVQ BX, SI
	CALL load<>(SB)
	CALL compress<>(SB)
	ADDQ $64, BX
	DECQ CX
	JNZ  block

	MOVQ sums+0(FP), DI
	CALL store<>(SB)
	RET

// SHIFT moves a word one byte along. Z13 has the byte that comes in, at its top, and is left the one that goes out.
#define SHIFT(i, z) \
	VPSRLD $8, z, Z8;   \
	VPSLLD $24, z, Z9;  \
	VPORD  Z13, Z8, z;  \
	VMOVDQA32 Z9, Z13

// func hashSixteenPairs(sums *[16]*[32]byte, pairs *[32]byte, prefix byte)
TEXT ·hashSixteenPairs(SB), 0, $576-17
	MOVQ pairs+8(FP), SI
	MOVQ $64, DX
	SPARE
	EACH_STATE(BEGIN)
	CALL load<>(SB)

	MOVBLZX      prefix+16(FP), AX
	SHLL         $24, AX
	VPBROADCASTD AX, Z13
	EACH_WORD(SHIFT)
	CALL         compress<>(SB)

	// The second block is the last byte, and the padding of 65.
	EACH_WORD(CLEAR)
	MOVL         $0x800000, AX
	VPBROADCASTD AX, Z16
	VPORD        Z13, Z16, Z16
	MOVL         $(8*65), AX
	VPBROADCASTD AX, Z31
	CALL         compress<>(SB)

	MOVQ sums+0(FP), DI
	CALL store<>(SB)
	RET
