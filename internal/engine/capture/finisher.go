package capture

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// finisherHint is where a process has the finisher, unless that place was taken. It is the tenant's memory like any other.
const finisherHint = engineStart - 16*pageBytes

//nolint:unused // declared for the assembler; only its bytes are used
func finisher()

func finisherAddress() *byte

var finisherCode = sync.OnceValue(func() []byte { return stub.CodeAt(finisherAddress()) })

func (t *tracee) hasFinisherAt(address uint64) bool {
	code := make([]byte, len(finisherCode()))
	return copyMemory(unix.ProcessVMReadv, t.tid, address, code) == nil && bytes.Equal(code, finisherCode())
}

// findFinisher returns the address of the finisher, which the thread maps if its process has none.
func (s *stopper) findFinisher(t *tracee) (uint64, error) {
	for _, address := range []uint64{t.regs.Rip - syscallBytes, finisherHint} {
		if t.hasFinisherAt(address) {
			return address, nil
		}
	}
	own, err := proc.Status(t.tid)
	if init, initErr := proc.Status(s.init.PID()); err != nil || initErr != nil || own.Text("Seccomp_filters") != init.Text("Seccomp_filters") {
		return 0, cmp.Or(err, initErr, errors.New("its own seccomp filter may forbid a new mapping"))
	}
	address, err := s.mapPage(t)
	if err == nil {
		_, err = unix.PtracePokeData(t.tid, uintptr(address), finisherCode())
	}
	return address, err
}

// mapPage has a thread that has just left a system call use that instruction again, to map a page for code.
func (s *stopper) mapPage(t *tracee) (address uint64, err error) {
	var mask uint64
	if err := ptraceInto(unix.PTRACE_GETSIGMASK, t.tid, 8, bytesOf(&mask)); err != nil {
		return 0, err
	}
	regs := t.regs
	regs.Rip, regs.Rax, regs.Orig_rax = regs.Rip-syscallBytes, unix.SYS_MMAP, notInSyscall
	regs.Rdi, regs.Rsi, regs.Rdx = finisherHint, pageBytes, unix.PROT_READ|unix.PROT_EXEC
	regs.R10, regs.R8, regs.R9 = unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, ^uint64(0), 0
	err = errors.Join(t.setMask(^uint64(0)), unix.PtraceSetRegs(t.tid, &regs))
	for stops := 0; stops < 2 && err == nil; stops++ { // entry and exit
		err = unix.PtraceSyscall(t.tid, 0)
		for pause := patientBackoff(s.init); err == nil && !t.stepToCall(); {
			if err = pause.wait(); err == nil && hasDied(t.tid) { // a dead leader is not reported while its other threads are traced
				err = unix.ESRCH
			}
		}
	}
	if err := cmp.Or(err, unix.PtraceGetRegs(t.tid, &regs), t.setMask(mask), unix.PtraceSetRegs(t.tid, &t.regs)); err != nil {
		return 0, err
	} else if int64(regs.Rax) < 0 {
		return 0, unix.Errno(-regs.Rax)
	}
	return regs.Rax, nil
}

func hasDied(tid int) bool {
	status, err := proc.Status(tid)
	return err != nil || hasExited(status)
}
