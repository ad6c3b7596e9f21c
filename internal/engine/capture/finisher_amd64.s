#include "textflag.h"

// finisher moves the rest of a transfer, and returns to the program as the whole call would have.
// Go never calls it: its bytes are copied into a tenant's process. SP points at a transferFrame.
TEXT ·finisher(SB), NOSPLIT|NOFRAME, $0-0
call:
	SYSCALL
	MOVQ  SP, CX
	TESTQ AX, AX
	JLE   finish
	CMPQ  112(CX), $0
	JNE   waited
	ADDQ  AX, 0(CX)
	CMPQ  AX, 8(CX)
	JNE   finish
	MOVQ  $0, 8(CX)
	MOVQ  16(CX), AX
	MOVQ  24(CX), SI
	MOVQ  32(CX), DX
	JMP   call

	// The ppoll of a socketWait has ended. Both ends must still have their ports.
waited:
	MOVQ $0, 112(CX)
	MOVL $4, 140(CX)
	MOVQ 104(CX), DI
	MOVQ $55, AX     // getsockopt
	MOVQ $1, SI      // SOL_SOCKET
	MOVQ $28, DX     // SO_PEERNAME
	LEAQ 136(CX), R10
	LEAQ 140(CX), R8
	SYSCALL
	MOVQ SP, CX
	MOVL 136(CX), AX
	CMPL AX, 128(CX)
	JNE  finish
	MOVQ $51, AX     // getsockname
	MOVQ R10, SI
	MOVQ R8, DX
	SYSCALL
	MOVQ SP, CX
	MOVL 136(CX), AX
	CMPL AX, 132(CX)
	JNE  finish

	// A connection that has failed shows POLLERR and POLLHUP. Only a receiver with bytes to take goes on then.
	MOVW 126(CX), AX
	ANDL $0x18, AX
	CMPL AX, $0x18
	JNE  first
	CMPW 124(CX), $1 // POLLIN
	JNE  finish
	MOVQ $16, AX     // ioctl
	MOVQ $0x541b, SI // FIONREAD
	MOVQ R10, DX
	SYSCALL
	MOVQ SP, CX
	CMPL 136(CX), $0
	JEQ  finish

first:
	MOVQ 144(CX), AX
	MOVQ 152(CX), SI
	MOVQ 160(CX), DX
	MOVQ 168(CX), R10
	MOVQ $0, R8
	JMP  call

finish:
	MOVQ 104(CX), DI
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
