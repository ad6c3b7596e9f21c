#include "textflag.h"

// demote is a signal handler: sched_setscheduler(0, SCHED_OTHER, {0}), and then rt_sigreturn.
TEXT ·demote(SB), NOSPLIT|NOFRAME, $0-0
	XORL DI, DI
	XORL SI, SI
	MOVQ SP, DX // the return address makes room for the priority
	MOVQ DI, (DX)
	MOVL $144, AX
	SYSCALL
	LEAQ 8(DX), SP
	MOVL $15, AX
	SYSCALL

// func demoteAddress() uintptr
TEXT ·demoteAddress(SB), NOSPLIT, $0-8
	LEAQ ·demote(SB), AX
	MOVQ AX, ret+0(FP)
	RET
