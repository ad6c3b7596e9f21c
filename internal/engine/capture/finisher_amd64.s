#include "textflag.h"

// finisher moves the rest of a transfer, and returns to the program as the whole call would have.
// Go never calls it: its bytes are copied into a tenant's process. SP points at a transferFrame.
TEXT ·finisher(SB), NOSPLIT|NOFRAME, $0-0
call:
	SYSCALL
	MOVQ  SP, CX
	TESTQ AX, AX
	JLE   finish
	ADDQ  AX, 0(CX)
	CMPQ  AX, 8(CX)
	JNE   finish
	MOVQ  $0, 8(CX)
	MOVQ  16(CX), AX
	MOVQ  24(CX), SI
	MOVQ  32(CX), DX
	JMP   call

finish:
	MOVQ 0(CX), AX
	MOVQ 48(CX), SI
	MOVQ 56(CX), DX
	MOVQ 64(CX), R10
	MOVQ 72(CX), R8
	MOVQ 80(CX), R9
	MOVQ 88(CX), R11
	MOVQ 96(CX), CX
	MOVQ R11, SP
	JMP  CX

	// The end mark that stub.CodeAt looks for.
	QUAD $0x0b0f0b0f0b0f0b0f

// func finisherAddress() *byte
TEXT ·finisherAddress(SB), NOSPLIT, $0-8
	LEAQ ·finisher(SB), AX
	MOVQ AX, ret+0(FP)
	RET
