package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// What the kernel leaves in RAX, negated, when a stop interrupts a system call.
const (
	restartUnlessHandled = 512 // ERESTARTSYS: a handler without SA_RESTART gives EINTR
	restartAlways        = 513 // ERESTARTNOINTR
	restartIfUnhandled   = 514 // ERESTARTNOHAND: any handler gives EINTR
	restartFromBlock     = 516 // ERESTART_RESTARTBLOCK: needs state that cannot be read
)

const (
	futexWait          = 0
	futexWake          = 1
	futexLockPI        = 6
	futexWaitRequeuePI = 11
	futexLockPI2       = 13
	futexOpMask        = 0x7f
	everyWaiter        = 1<<31 - 1
	notInSyscall       = ^uint64(0)
	syscallBytes       = 2
	userCodeCS         = 0x33
)

func negated(code uint64) uint64 { return -code }

// repeatable calls fail with EINTR when a thread stops, though nothing was done,
// and their callers may not expect that. epoll_wait with a timeout is left out:
// its callers all do, and they then work out the time left.
var repeatable = []uint64{
	unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_RECVMMSG, unix.SYS_ACCEPT,
	unix.SYS_ACCEPT4, unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SEMOP,
	unix.SYS_SEMTIMEDOP, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_SENDMMSG, unix.SYS_SENDFILE, unix.SYS_SPLICE,
	unix.SYS_CONNECT, unix.SYS_IO_GETEVENTS,
}

// mindsWakeUps reports whether a signal that runs no handler can fail the call, cut it short, or leave it in restart_syscall, which the next freeze fails.
func mindsWakeUps(call uint64) bool {
	switch call {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_POLL, unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP:
		return true
	}
	return slices.Contains(repeatable, call)
}

// settleSystemCall changes an interrupted call into one that can be repeated from
// the registers alone. A thaw needs this too, or the thread would go on in
// restart_syscall, and the next freeze could not tell what it waits for.
func settleSystemCall(regs *unix.PtraceRegs) {
	if int64(regs.Orig_rax) < 0 {
		return
	}
	pollsForEver := (regs.Orig_rax == unix.SYS_EPOLL_WAIT || regs.Orig_rax == unix.SYS_EPOLL_PWAIT) && int32(regs.R10) < 0 ||
		regs.Orig_rax == unix.SYS_EPOLL_PWAIT2 && regs.R10 == 0
	if regs.Rax == negated(uint64(unix.EINTR)) && (pollsForEver || slices.Contains(repeatable, regs.Orig_rax)) {
		regs.Rax = negated(restartIfUnhandled)
	}
	if regs.Rax != negated(restartFromBlock) {
		return
	}
	regs.Rax = negated(restartIfUnhandled)
	if regs.Orig_rax == unix.SYS_FUTEX && regs.Rsi&futexOpMask == futexWait {
		regs.Rax = 0 // a futex may always wake early
	} else if regs.Orig_rax == unix.SYS_RESTART_SYSCALL {
		regs.Rax = negated(uint64(unix.EINTR))
	}
}

// timedWaits has the registers of the threads that a freeze last found in a wait whose time left only the
// kernel knows. With them a thaw can let the wait go on, in restart_syscall, and the next freeze still tell what it is.
type timedWaits map[int]unix.PtraceRegs

// note reports whether the thread is in such a wait, and puts the original call back into regs.
func (w timedWaits) note(tid int, regs *unix.PtraceRegs) bool {
	if w == nil || int64(regs.Orig_rax) < 0 || regs.Rax != negated(restartFromBlock) {
		return false
	}
	if earlier := w[tid]; regs.Orig_rax == unix.SYS_RESTART_SYSCALL && callOf(&earlier) == callOf(regs) {
		regs.Orig_rax = earlier.Orig_rax
	}
	w[tid] = *regs
	return true
}

func callOf(r *unix.PtraceRegs) [8]uint64 {
	return [...]uint64{r.Rip, r.Rsp, r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}
}

// enteringCall returns the registers with which a thread enters its interrupted call again, or if it has none, goes on where it was.
func enteringCall(regs unix.PtraceRegs) unix.PtraceRegs {
	if code := negated(regs.Rax); int64(regs.Orig_rax) < 0 || code < restartUnlessHandled || code > restartIfUnhandled {
		regs.Orig_rax = notInSyscall
	} else {
		regs.Rax = negated(uint64(unix.ENOSYS))
	}
	return regs
}

// lockWords returns addresses among which is that of any priority-inheriting lock that the thread is about to ask
// the kernel for. Such a call does not wait for the pager. A running thread may have tried the lock, and not made the call yet.
func lockWords(r *unix.PtraceRegs) []uint64 {
	switch operation := r.Rsi & futexOpMask; {
	case int64(r.Orig_rax) < 0:
		return []uint64{r.Rax, r.Rbx, r.Rcx, r.Rdx, r.Rsi, r.Rdi, r.Rbp, r.R8, r.R9, r.R10, r.R11, r.R12, r.R13, r.R14, r.R15}
	case r.Orig_rax != unix.SYS_FUTEX:
	case operation == futexLockPI || operation == futexLockPI2:
		return []uint64{r.Rdi}
	case operation == futexWaitRequeuePI:
		return []uint64{r.R8}
	}
	return nil
}

// leaveCriticalSection aborts a restartable sequence, as the kernel would have:
// running other code in the thread makes it forget that it was in one.
func (t *tracee) leaveCriticalSection(rseq uint64) error {
	if rseq == 0 || int64(t.regs.Orig_rax) >= 0 {
		return nil
	}
	var current uint64
	if err := copyMemory(unix.ProcessVMReadv, t.tid, rseq+8, bytesOf(&current)); err != nil || current == 0 {
		return err
	}
	var section struct{ _, start, length, abort uint64 }
	if err := copyMemory(unix.ProcessVMReadv, t.tid, current, bytesOf(&section)); err != nil {
		return err
	}
	if t.regs.Rip-section.start < section.length {
		t.regs.Rip = section.abort
	}
	return nil
}

// The XSAVE area, as ptrace gives it and as a signal frame holds it.
const (
	xsaveSoftwareAt = 464 // ptrace puts the enabled features here; a frame, its own description
	xsaveMinBytes   = 576
	tileDataFeature = 1 << 18 // AMX, which a process must ask for
	tileDataBytes   = 8192
	frameMagic      = 0x46505853
	frameEndMagic   = 0x46505845
)

// withoutTileData cuts an XSAVE area to what a process that never asked for AMX has.
func withoutTileData(state []byte) []byte {
	features := le.Uint64(state[xsaveSoftwareAt:])
	if features&tileDataFeature == 0 {
		return state
	}
	le.PutUint64(state[xsaveSoftwareAt:], features&^tileDataFeature)
	return state[:len(state)-tileDataBytes]
}

// signalFrame lays out the ucontext from which rt_sigreturn loads the thread's vector registers
// and alternate stack. It then goes on at a label of the table, whose runner is at code, with all signals still blocked.
func signalFrame(t *stub.Table, th *thread, code uint64, next stub.Label) stub.Ref {
	size, regs := len(th.XState), th.registers()
	state := le.AppendUint32(slices.Clip(th.XState), frameEndMagic)
	description := le.AppendUint32(le.AppendUint32(nil, frameMagic), uint32(len(state)))
	description = le.AppendUint32(append(description, th.XState[xsaveSoftwareAt:][:8]...), uint32(size))
	copy(state[xsaveSoftwareAt:], description)
	t.Align(64)
	vectors := t.Bytes(state)

	const hasXStateAndStackSegment = 7
	return t.Words(hasXStateAndStackSegment, 0, th.AltStack[0], th.AltStack[1], th.AltStack[2],
		0, 0, 0, 0, 0, next, 0, 0, // R8 to R15; the runner goes to R13 after an error
		0, 0, 0, next, 0, 0, 0, regs.Rsp, code, 0,
		userCodeCS|regs.Ss<<48, 0, 0, 0, 0, vectors, 0, 0, 0, 0, 0, 0, 0, 0,
		-1)
}
