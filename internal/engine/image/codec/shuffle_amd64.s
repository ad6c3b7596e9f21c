#include "textflag.h"

// Both loops keep: SI in the bytes that are left, BX in the masks, DI in the page, DX in its partner, R8 at the table.

#define SQUEEZE(word) \
	MOVQ     (word*8)(DI), X0 \
	MOVQ     (word*8)(DX), X1 \
	PXOR     X1, X0           \
	MOVO     X0, X1           \
	PCMPEQB  X7, X1           \
	PMOVMSKB X1, AX           \
	XORL     $0xffff, AX      \
	MOVB     AX, word(BX)     \
	MOVQ     (R8)(AX*8), X1   \
	PSHUFB   X1, X0           \
	MOVQ     X0, (SI)         \
	POPCNTL  AX, AX           \
	ADDQ     AX, SI

#define SPREAD(word) \
	MOVBLZX word(BX), AX     \
	MOVQ    (SI), X0         \
	MOVQ    (R8)(AX*8), X1   \
	PSHUFB  X1, X0           \
	MOVQ    (word*8)(DX), X1 \
	PXOR    X1, X0           \
	MOVQ    X0, (word*8)(DI) \
	POPCNTL AX, AX           \
	ADDQ    AX, SI

#define LINE(step) \
	step(0); step(1); step(2); step(3); step(4); step(5); step(6); step(7) \
	ADDQ $8, BX  \
	ADDQ $64, DI \
	ADDQ $64, DX \
	SUBQ $64, CX

// func squeeze(left *byte, kept *uint64, plain, partner *byte, size int) int
TEXT ·squeeze(SB), NOSPLIT, $0-48
	MOVQ left+0(FP), SI
	MOVQ kept+8(FP), BX
	MOVQ plain+16(FP), DI
	MOVQ partner+24(FP), DX
	MOVQ size+32(FP), CX
	LEAQ ·gathering(SB), R8
	PXOR X7, X7

line:
	LINE(SQUEEZE)
	JNZ  line
	SUBQ left+0(FP), SI
	MOVQ SI, ret+40(FP)
	RET

// func spread(plain *byte, kept *uint64, left, partner *byte, size int) int
TEXT ·spread(SB), NOSPLIT, $0-48
	MOVQ plain+0(FP), DI
	MOVQ kept+8(FP), BX
	MOVQ left+16(FP), SI
	MOVQ partner+24(FP), DX
	MOVQ size+32(FP), CX
	LEAQ ·scattering(SB), R8

line:
	LINE(SPREAD)
	JNZ  line
	SUBQ left+16(FP), SI
	MOVQ SI, ret+40(FP)
	RET

#define COUNT(offset) \
	MOVOU   offset(SI)(CX*1), X0 \
	MOVOU   offset(DI)(CX*1), X1 \
	PCMPEQB X1, X0               \
	PSUBB   X0, X2

// func sampleEqual(a, b *byte) int
TEXT ·sampleEqual(SB), NOSPLIT, $0-24
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	MOVQ $(60*64), CX
	PXOR X2, X2

line:
	COUNT(0); COUNT(16); COUNT(32); COUNT(48)
	SUBQ    $(4*64), CX
	JGE     line
	PXOR    X0, X0
	PSADBW  X0, X2
	MOVHLPS X2, X0
	PADDQ   X2, X0
	MOVQ    X0, ret+16(FP)
	RET
