package urgent

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Waker wakes a thread on the processor that it last ran on, when that is also the caller's.
//
// Linux wakes a thread on an idle processor if it can, and the caller's is not idle. Rousing another takes a virtual
// machine 30 µs. But a processor that runs only SCHED_IDLE threads counts as idle, so the Waker is such a thread, and
// makes the call once its caller has gone to sleep. It may starve, so it is none of the Go runtime's, and holds no lock.
// It is also the last thread of a process that is killed, so someone who outlives that should raise its priority.
type Waker struct {
	mailbox
	tid int
}

// mailbox holds one ioctl.
type mailbox struct {
	state, running uint32 // futexes
	fd, request    uintptr
	argument       [2]uint64
	taken          [2]uint64 //nolint:unused // the thread's copy
}

// The states of a mailbox.
const (
	empty = iota
	watching
	filling
	posted
	closed
)

const (
	futexWait, futexWake = 0, 1
	//nolint:unused // for the assembler
	watchCycles = 1 << 20 // about a third of a millisecond
	//nolint:unused // for the assembler
	cloneFlags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_SYSVSEM | unix.CLONE_THREAD | unix.CLONE_CHILD_CLEARTID
)

func startWaker(m *mailbox) (tid int)

// NewWaker starts one on the processors of the calling thread, which must be locked. Close it afterwards.
func NewWaker() (*Waker, error) {
	w := &Waker{mailbox: mailbox{running: 1}}
	all, before := unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, unix.Sigset_t{}
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before) // it fails only for a bad pointer
	w.tid = startWaker(&w.mailbox)
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
	if w.tid < 0 {
		return nil, fmt.Errorf("start a thread: %w", unix.Errno(-w.tid))
	}
	if err := unix.SchedSetAttr(w.tid, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
		w.Close()
		return nil, fmt.Errorf("make an idle thread: %w", err)
	}
	return w, nil
}

// Post has the ioctl made when the processor has nothing else to do. That may be very late, so the call must be harmless
// at any time and on any descriptor. Post reports false if the last is still waiting, which shows that the processor is busy.
func (w *Waker) Post(fd int, request uintptr, argument [2]uint64) bool {
	if !atomic.CompareAndSwapUint32(&w.state, watching, filling) && !atomic.CompareAndSwapUint32(&w.state, empty, filling) {
		return false
	}
	w.fd, w.request, w.argument = uintptr(fd), request, argument
	w.set(posted)
	return true
}

// Watch keeps the processor from halting until the next Post, if that comes soon. A disk's answer then need not rouse it.
func (w *Waker) Watch() {
	if atomic.CompareAndSwapUint32(&w.state, empty, watching) {
		futex(&w.state, futexWake)
	}
}

// Close ends the thread. Nobody may be posting.
func (w *Waker) Close() {
	_ = unix.SchedSetAttr(w.tid, &unix.SchedAttr{}, 0) // or else it ends later
	w.set(closed)
	for atomic.LoadUint32(&w.running) != 0 {
		futex(&w.running, futexWait)
	}
}

func (w *Waker) set(state uint32) {
	atomic.StoreUint32(&w.state, state)
	futex(&w.state, futexWake)
}

// futex wakes one waiter, or waits while the word is 1.
func futex(word *uint32, operation uintptr) {
	_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(word)), operation, 1, 0, 0, 0)
}
