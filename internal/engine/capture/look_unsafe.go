package capture

import (
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/urgent"
)

// interruptIfUnmoved seizes the thread and asks it to stop, or gives EAGAIN if it is not where it was judged. Meanwhile it cannot run: it may use
// only the caller's processor, as long as the caller stays on that. The calls that can wait for an exec are not raw, or Go's next collection would stop the node.
func (l *look) interruptIfUnmoved(here *unix.CPUSet) (errno unix.Errno) {
	if !l.isUnmoved() { // to move a thread that runs elsewhere, the caller would sleep
		return unix.EAGAIN
	}
	atFirst := urgent.Switches()
	l.confine(here)
	switches := urgent.Switches()
	switch {
	case !l.isUnmoved():
		errno = unix.EAGAIN
	case !l.seized: // only now: a signal that it ignores would wake a seized thread
		_, _, errno = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(l.tid), 0, unix.PTRACE_O_TRACESYSGOOD, 0, 0)
		l.seized = errno == 0
	}
	if errno == 0 && !l.interruptIfStill(switches) {
		errno = unix.EAGAIN
	}
	urgent.Release(l.tid, here, &l.processors)
	if slip := (urgent.Slip{Held: *here, Own: l.processors}); urgent.Switches() != atFirst && !slices.Contains(l.slips, slip) {
		l.slips = append(l.slips, slip)
	}
	return errno
}

func (l *look) isUnmoved() bool {
	return l.call.isSame() && (l.call.text != runnable || l.stack.isSame())
}

func (s *sight) isSame() bool {
	n, err := unix.Pread(s.fd, s.buffer[:], 0)
	return err == nil && string(s.buffer[:n]) == s.text
}

// Each of the next two makes two calls that must follow at once, and Go never preempts a nosplit function.

//go:nosplit
//go:norace
//go:noinline
func (l *look) interruptIfStill(switches int64) bool {
	if urgent.Switches() != switches {
		return false
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_PTRACE, unix.PTRACE_INTERRUPT, uintptr(l.tid), 0, 0, 0, 0) // poll notices a death
	return true
}

//go:nosplit
//go:norace
//go:noinline
func (l *look) confine(here *unix.CPUSet) {
	urgent.Affinity(unix.SYS_SCHED_GETAFFINITY, l.tid, &l.processors)
	urgent.Affinity(unix.SYS_SCHED_SETAFFINITY, l.tid, here)
}
