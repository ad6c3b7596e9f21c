#include "go_asm.h"
#include "textflag.h"

// func startWaker(m *mailbox) (tid int)
//
// The new thread has no stack and no signals, and never runs Go code.
TEXT ·startWaker(SB), NOSPLIT, $0-16
	MOVQ m+0(FP), BX
	MOVL $const_cloneFlags, DI
	XORL SI, SI
	LEAQ mailbox_running(BX), R10
	MOVL $56, AX // clone
	SYSCALL
	TESTQ AX, AX
	JZ   next
	MOVQ AX, tid+8(FP)
	RET

sleep:
	LEAQ mailbox_state(BX), DI
	MOVL $const_futexWait, SI
	XORL R10, R10
	MOVL $202, AX // futex
	SYSCALL

next:
	MOVL mailbox_state(BX), DX
	CMPL DX, $const_watching
	JEQ  watch
	CMPL DX, $const_posted
	JB   sleep
	JA   exit

	// Empty the mailbox first: the call may give the processor away.
	MOVQ mailbox_fd(BX), DI
	MOVQ mailbox_request(BX), SI
	MOVUPS mailbox_argument(BX), X0
	MOVUPS X0, mailbox_taken(BX)
	MOVL DX, AX
	MOVL $const_empty, CX
	LOCK
	CMPXCHGL CX, mailbox_state(BX)
	LEAQ mailbox_taken(BX), DX
	MOVL $16, AX // ioctl
	SYSCALL
	JMP  next

watch:
	RDTSC
	MOVL AX, CX

spin:
	CMPL mailbox_state(BX), $const_watching
	JNE  next
	RDTSC
	SUBL CX, AX
	CMPL AX, $const_watchCycles
	JB   spin
	MOVL $const_watching, AX
	MOVL $const_empty, CX
	LOCK
	CMPXCHGL CX, mailbox_state(BX)
	JMP  next

exit:
	XORL DI, DI
	MOVL $60, AX
	SYSCALL
	INT  $3
