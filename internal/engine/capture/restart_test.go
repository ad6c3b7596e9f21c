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
	for _, call := range markedCalls[1:7] {
		want := unix.PtraceRegs{Orig_rax: call, Rax: negated(restartIfUnhandled), Rip: at + syscallBytes, Rsi: 8, Rdx: 8, R10: 8, R8: 8}
		mark := newMark(&want, time.Minute)
		number, interrupted := mark.number(), negated(restartFromBlock)
		if startsOver(call) {
			interrupted = negated(uint64(unix.EINTR))
		}
		for step, r := range map[string][3]uint64{
			"not run yet":              {number, want.Rax, want.Rip},
			"wound back in the kernel": {number, number, at},
			"back in the program":      {notInSyscall, number, at},
			"waiting again":            {number, interrupted, want.Rip},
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

func TestAMarkNeverClaimsMoreThanWasWaited(t *testing.T) {
	for waited, grain := range map[time.Duration]time.Duration{time.Hour + 1: time.Millisecond, 9000 * time.Hour: time.Second} {
		lost := waited - newMark(&unix.PtraceRegs{Orig_rax: unix.SYS_NANOSLEEP, Rdi: 8}, waited).waited()
		require.True(t, 0 <= lost && lost < grain, lost)
	}
}
