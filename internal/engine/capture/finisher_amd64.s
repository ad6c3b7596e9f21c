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
	CMPQ  160(CX), $0
	JEQ   second

	// The program's header gets the flags, and the size of the control messages.
	MOVQ  48(CX), DX
	MOVL  48(SI), R11
	MOVL  R11, 48(DX)
	MOVQ  40(SI), R11
	MOVQ  R11, 40(DX)

second:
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
	TESTQ CX, CX
	JEQ  message
	JMP  CX

	// That was one message of a batch, whose own frame is now at SP.
message:
	MOVL AX, 56(SI)
	MOVQ SP, CX
	JMP  second

	// The end mark that stub.CodeAt looks for.
	QUAD $0x0b0f0b0f0b0f0b0f

// func finisherAddress() *byte
TEXT ·finisherAddress(SB), NOSPLIT, $0-8
	LEAQ ·finisher(SB), AX
	MOVQ AX, ret+0(FP)
	RET

// unmasker makes a call, gives the thread its own signal mask, and returns to the program. SP points at a maskFrame.
TEXT ·unmasker(SB), NOSPLIT|NOFRAME, $0-0
	SYSCALL
	MOVQ SP, SI
	MOVQ AX, 0(SI)
	MOVQ $14, AX   // rt_sigprocmask
	MOVQ $2, DI    // SIG_SETMASK
	LEAQ 8(SI), SI
	MOVQ $0, DX
	MOVQ $8, R10
	SYSCALL
	MOVQ SP, CX
	MOVQ 0(CX), AX
	MOVQ 16(CX), DI
	MOVQ 24(CX), SI
	MOVQ 32(CX), DX
	MOVQ 40(CX), R10
	MOVQ 48(CX), R11
	MOVQ 56(CX), CX
	MOVQ R11, SP
	JMP  CX
	QUAD $0x0b0f0b0f0b0f0b0f

// func unmaskerAddress() *byte
TEXT ·unmaskerAddress(SB), NOSPLIT, $0-8
	LEAQ ·unmasker(SB), AX
	MOVQ AX, ret+0(FP)
	RET
