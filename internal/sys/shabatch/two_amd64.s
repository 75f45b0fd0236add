//go:build !purego

#include "textflag.h"

// Message A keeps its state in X1 and X2, and sixteen words of its schedule in
// X3 to X6. Message B has X7 and X8, and X9 to X12. SHA256RNDS2 reads X0.

// LOAD reads four big-endian words.
#define LOAD(from, w) \
	MOVOU  from, w; \
	PSHUFB X14, w

// SCHEDULE replaces the oldest four words, w0, by the next four.
#define SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;      \
	MOVO       w3, X13;     \
	PALIGNR    $4, w2, X13; \
	PADDD      X13, w0;     \
	SHA256MSG2 w3, w0

// ROUNDS does four rounds of one message, with the constants at offset k.
#define ROUNDS(k, w, abef, cdgh) \
	MOVOU       k(R8), X0;      \
	PADDD       w, X0;          \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0;  \
	SHA256RNDS2 X0, cdgh, abef

// EARLY and LATE do four rounds of both messages: on their own words, and on
// words that must be scheduled first.
#define EARLY(k, a, b) \
	LOAD(k(SI), a);       \
	LOAD(k(DI), b);       \
	ROUNDS(k, a, X1, X2); \
	ROUNDS(k, b, X7, X8)

#define LATE(k, a0, a1, a2, a3, b0, b1, b2, b3) \
	SCHEDULE(a0, a1, a2, a3); \
	SCHEDULE(b0, b1, b2, b3); \
	ROUNDS(k, a0, X1, X2);    \
	ROUNDS(k, b0, X7, X8)

#define SIXTEEN_LATE(k0, k1, k2, k3) \
	LATE(k0, X3, X4, X5, X6, X9, X10, X11, X12); \
	LATE(k1, X4, X5, X6, X3, X10, X11, X12, X9); \
	LATE(k2, X5, X6, X3, X4, X11, X12, X9, X10); \
	LATE(k3, X6, X3, X4, X5, X12, X9, X10, X11)

#define ADD(from, state) \
	MOVOU from, X13; \
	PADDD X13, state

// STORE writes a state as a hash.
#define STORE(abef, cdgh, to) \
	MOVO       cdgh, X13;  \
	PUNPCKHQDQ abef, X13;  \
	PUNPCKLQDQ abef, cdgh; \
	PSHUFB     X14, X13;   \
	PSHUFB     X14, cdgh;  \
	MOVOU      X13, (to);  \
	MOVOU      cdgh, 16(to)

// func hashTwo(sumA, sumB *[32]byte, a, b *byte, blocks int)
TEXT ·hashTwo(SB), NOSPLIT, $64-40
	MOVQ  a+16(FP), SI
	MOVQ  b+24(FP), DI
	MOVQ  blocks+32(FP), CX
	LEAQ  ·roundConstants(SB), R8
	MOVOU ·reverseWords(SB), X14
	MOVOU ·initialHash+0(SB), X1
	MOVOU ·initialHash+16(SB), X2
	MOVO  X1, X7
	MOVO  X2, X8

block:
	MOVOU X1, 0(SP)
	MOVOU X2, 16(SP)
	MOVOU X7, 32(SP)
	MOVOU X8, 48(SP)

	EARLY(0, X3, X9)
	EARLY(16, X4, X10)
	EARLY(32, X5, X11)
	EARLY(48, X6, X12)
	SIXTEEN_LATE(64, 80, 96, 112)
	SIXTEEN_LATE(128, 144, 160, 176)
	SIXTEEN_LATE(192, 208, 224, 240)

	ADD(0(SP), X1)
	ADD(16(SP), X2)
	ADD(32(SP), X7)
	ADD(48(SP), X8)

	ADDQ $64, SI
	ADDQ $64, DI
	DECQ CX
	JNZ  block

	MOVQ  sumA+0(FP), SI
	MOVQ  sumB+8(FP), DI
	MOVOU ·reverseAll(SB), X14
	STORE(X1, X2, SI)
	STORE(X7, X8, DI)
	RET
