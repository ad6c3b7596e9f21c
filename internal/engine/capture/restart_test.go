package capture

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAMarkedWaitIsKnownAtEachStepOfItsRestart(t *testing.T) {
	at := uint64(uintptr(unsafe.Pointer(&syscallInstruction[0])))
	for _, call := range markedCalls[1:] {
		want := unix.PtraceRegs{Orig_rax: call, Rax: negated(restartIfUnhandled), Rip: at + syscallBytes, Rsi: 8, Rdx: 8, R10: 8}
		mark := newMark(&want, time.Minute)
		number := mark.number()
		for step, r := range map[string][3]uint64{
			"not run yet":              {number, want.Rax, want.Rip},
			"wound back in the kernel": {number, number, at},
			"back in the program":      {notInSyscall, number, at},
			"waiting again":            {number, negated(restartFromBlock), want.Rip},
		} {
			stopped := tracee{tid: os.Getpid(), regs: want}
			stopped.regs.Orig_rax, stopped.regs.Rax, stopped.regs.Rip = r[0], r[1], r[2]
			stopped.takeMark()
			settleSystemCall(&stopped.regs)
			require.Equal(t, mark, stopped.mark, step)
			require.Equal(t, want, stopped.regs, step)
		}
	}
}
