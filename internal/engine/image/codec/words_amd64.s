#include "go_asm.h"
#include "textflag.h"

// Both loops keep the Codec in R8, a count in CX, and their places in the tokens and bytes in BX and SI.

// SEEN looks a value up in a table of the Codec, and puts the word there. It leaves a token in
// into, and the XOR of the word in DX with that token's word in value and the flags.
#define SEEN(table, value, into) \
	IMULQ   R15, value                                  \
	SHRQ    $54, value                                  \
	MOVBLZX table(R8)(value*1), into                    \
	MOVB    CX, table(R8)(value*1)                      \
	SUBL    CX, into                                    \
	MOVBLZX into, into                                  \
	LEAQ    (CX)(into*1), value                         \
	MOVQ    Codec_history(R8)(value*8), value           \
	XORQ    DX, value

// func pack(c *Codec) (tokens, bytes int)
TEXT ·pack(SB), NOSPLIT, $0-24
	MOVQ c+0(FP), R8
	MOVQ $0x9e3779b97f4a7c15, R15
	LEAQ ·gathers(SB), R14
	LEAQ ·lengths(SB), R13
	XORL CX, CX
	XORL BX, BX
	XORL SI, SI
	XORL R9, R9                   // the tags of 32 words
	PXOR X7, X7

word:
	// AX is the best code so far, and R12 the value whose bytes it stores.
	MOVQ     Codec_page(R8)(CX*8), DX
	MOVQ     Codec_page(R8)(CX*8), X0
	PCMPEQB  X7, X0
	PMOVMSKB X0, AX
	XORL     $(0xffff^(const_tagLiteral<<8)), AX
	MOVQ     DX, R12

	MOVQ DX, R10
	SHRQ $16, R10
	SEEN(Codec_near, R10, R11)
	ORL  $(const_tagNear<<8), R11
	CMPB (R13)(AX*1), $3
	SBBQ DI, DI                   // all ones if the literal is as short
	ORQ  R10, DI
	CMPQ DI, $0x10000
	CMOVLCS R11, AX
	CMOVQCS R10, R12

	MOVQ    DX, R10
	SEEN(Codec_same, R10, R11)
	LEAL    (const_tagSame<<8)(R11), R11
	CMOVLEQ R11, AX

	TESTQ   DX, DX
	CMOVLEQ DX, AX

	MOVQ    R12, X0
	MOVQ    (R14)(AX*8), X1
	PSHUFB  X1, X0
	MOVQ    X0, Codec_bytes(R8)(SI*1)
	MOVBLZX (R13)(AX*1), R10
	ADDQ    R10, SI
	MOVB    AX, Codec_tokens(R8)(BX*1)
	CMPL    AX, $1
	SBBQ    $-1, BX                    // one more, unless the word is zero
	SHRL    $8, AX
	ORQ     AX, R9
	RORQ    $2, R9
	INCL    CX
	TESTL   $31, CX
	JNZ     word

	MOVL CX, AX
	SHRL $2, AX
	MOVQ R9, (Codec_tags-8)(R8)(AX*1)
	XORL R9, R9
	CMPL CX, $const_pageWords
	JNE  word
	MOVQ BX, tokens+8(FP)
	MOVQ SI, bytes+16(FP)
	RET

#define UNPACK(n) \
	MOVL    R9, AX                      \
	SHRL    $2, R9                      \
	ANDL    $3, AX                      \
	MOVBLZX Codec_tokens(R8)(BX*1), DX  \
	CMPL    AX, $1                      \
	SBBQ    $-1, BX                     \
	SHLL    $8, AX                      \
	ORL     DX, AX                      \
	MOVQ    Codec_bytes(R8)(SI*1), X0   \
	MOVQ    (R14)(AX*8), X1             \
	PSHUFB  X1, X0                      \
	MOVWQSX (R12)(AX*2), DX             \
	MOVQ    (n*8)(DI)(DX*1), X1         \
	PXOR    X1, X0                      \
	MOVQ    X0, (n*8)(DI)               \
	MOVBLZX (R13)(AX*1), DX             \
	ADDQ    DX, SI

// func unpack(c *Codec) (bytes int)
TEXT ·unpack(SB), NOSPLIT, $0-16
	MOVQ c+0(FP), R8
	LEAQ ·scatters(SB), R14
	LEAQ ·lengths(SB), R13
	LEAQ ·partners(SB), R12
	LEAQ Codec_page(R8), DI
	XORL CX, CX
	XORL BX, BX
	XORL SI, SI

line:
	MOVWLZX Codec_tags(R8)(CX*2), R9
	TESTL   R9, R9
	JZ      next
	UNPACK(0); UNPACK(1); UNPACK(2); UNPACK(3); UNPACK(4); UNPACK(5); UNPACK(6); UNPACK(7)

next:
	ADDQ $64, DI
	INCL CX
	CMPL CX, $(const_pageWords/8)
	JNE  line
	MOVQ SI, bytes+8(FP)
	RET
