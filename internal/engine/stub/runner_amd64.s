#include "textflag.h"

// runner interprets a table of 64-byte entries (see table.go). Go never calls
// it: its bytes are copied into other address spaces, so it is position
// independent and touches no stack.
//
//	BX   the current entry
//	R13  the entry to go to when a system call fails
//	R14  the last result
TEXT ·runner(SB), NOSPLIT|NOFRAME, $0-0
fetch:
	MOVQ    8(BX), DI
	MOVQ    16(BX), SI
	MOVQ    24(BX), DX
	MOVQ    32(BX), R10
	MOVQ    40(BX), R8
	MOVQ    48(BX), R9
	MOVBLZX 3(BX), CX

	// A set bit in CX means that the argument is the address of its value.
	BTL  $0, CX
	JCC  2(PC)
	MOVQ (DI), DI
	BTL  $1, CX
	JCC  2(PC)
	MOVQ (SI), SI
	BTL  $2, CX
	JCC  2(PC)
	MOVQ (DX), DX
	BTL  $3, CX
	JCC  2(PC)
	MOVQ (R10), R10
	BTL  $4, CX
	JCC  2(PC)
	MOVQ (R8), R8
	BTL  $5, CX
	JCC  2(PC)
	MOVQ (R9), R9

	MOVBLZX 2(BX), CX
	CMPL    CX, $1
	JEQ     jumpif
	CMPL    CX, $2
	JEQ     jump
	CMPL    CX, $3
	JEQ     add
	CMPL    CX, $4
	JEQ     onerror
	CMPL    CX, $5
	JEQ     sigreturn
	CMPL    CX, $6
	JEQ     enter
	CMPL    CX, $7
	JEQ     set

	MOVWLZX 0(BX), AX
	SYSCALL
	MOVQ AX, R14
	CMPB 7(BX), $0
	JEQ  store
	CMPQ AX, 56(BX)
	JEQ  next
	MOVQ AX, 56(BX)
	JMP  fail

store:
	MOVQ AX, 56(BX)
	CMPQ AX, $-4095
	JCS  next
	NEGQ AX
	CMPB AX, 4(BX)
	JEQ  next
	CMPB AX, 5(BX)
	JEQ  next
	CMPB 4(BX), $0xff
	JEQ  next

fail:
	MOVB $1, 6(BX)
	MOVQ R13, BX
	JMP  fetch

jumpif:
	CMPQ R14, SI
	JNE  next

jump:
	MOVQ DI, BX
	JMP  fetch

add:
	MOVQ  SI, R14
	LOCK
	XADDL R14, (DI)
	ADDL  SI, R14
	MOVQ  R14, 56(BX)
	JMP   next

set:
	MOVQ SI, (DI)
	JMP  next

onerror:
	MOVQ DI, R13

next:
	ADDQ $64, BX
	JMP  fetch

	// Go on at entry SI, in the copy of this code at DI.
enter:
	MOVQ SI, BX
	JMP  DI

sigreturn:
	MOVQ DI, SP
	MOVL $15, AX
	SYSCALL

	// The end mark that codeAt looks for.
	QUAD $0x0b0f0b0f0b0f0b0f

// func runnerAddress() *byte
TEXT ·runnerAddress(SB), NOSPLIT, $0-8
	LEAQ ·runner(SB), AX
	MOVQ AX, ret+0(FP)
	RET
