package capture

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func ownProcessor() int {
	var processor uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&processor)), 0, 0)
	return int(processor)
}

// interruptIfUnmoved seizes the thread and asks it to stop, or gives EAGAIN if it is not where it was judged. Meanwhile it cannot run: it may use
// only the caller's processor. So the caller must not sleep, and makes raw calls from nosplit functions, which Go never preempts.
//
//go:nosplit
//go:norace
//go:noinline
func (l *look) interruptIfUnmoved(here *unix.CPUSet) (errno unix.Errno) {
	if !l.isUnmoved() { // to move a thread that runs elsewhere, the caller would sleep
		return unix.EAGAIN
	}
	l.confine(here)
	switches := countSwitches()
	switch {
	case !l.isUnmoved():
		errno = unix.EAGAIN
	case !l.seized: // only now: a signal that it ignores would wake a seized thread
		_, _, errno = unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(l.tid), 0, unix.PTRACE_O_TRACESYSGOOD, 0, 0)
		l.seized = errno == 0
	}
	if errno == 0 && countSwitches() != switches {
		errno = unix.EAGAIN
	} else if errno == 0 {
		_, _, _ = unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_INTERRUPT, uintptr(l.tid), 0, 0, 0, 0) // poll notices a death
	}
	l.confine(&l.processors)
	return errno
}

//go:nosplit
//go:norace
func (l *look) isUnmoved() bool {
	return l.call.isSame() && (l.call.text != runnable || l.stack.isSame())
}

//go:nosplit
//go:norace
func (l *look) confine(to *unix.CPUSet) {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETAFFINITY, uintptr(l.tid), unsafe.Sizeof(*to), uintptr(unsafe.Pointer(to)))
}

//go:nosplit
//go:norace
func (s *sight) isSame() bool {
	n, _, _ := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(s.fd), uintptr(unsafe.Pointer(&s.buffer)), pageBytes, 0, 0, 0)
	return n <= pageBytes && string(s.buffer[:n]) == s.text
}

// countSwitches returns how often the calling thread has left its processor.
//
//go:nosplit
//go:norace
//go:noinline
func countSwitches() int64 {
	var usage unix.Rusage
	_, _, _ = unix.RawSyscall(unix.SYS_GETRUSAGE, unix.RUSAGE_THREAD, uintptr(unsafe.Pointer(&usage)), 0)
	return usage.Nvcsw + usage.Nivcsw
}
