// Package urgent runs short jobs ahead of all other threads of the machine, within a budget.
//
// An urgent thread is SCHED_FIFO, so it never waits for a processor. But Go's runtime sometimes spins
// until another thread has done something, and that thread may be the one that it has displaced. So
// a timer on the thread's own processor time makes it an ordinary one if a job runs for too long.
package urgent

import (
	"fmt"
	"sync"
	"tidewell/internal/exp"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// jobLimit is the processor time after which a job goes on as an ordinary one. The kernel notices at its next tick.
	jobLimit = 2 * time.Millisecond
	// overrunSignal is a real-time signal that Go does not use.
	overrunSignal = 62
)

//nolint:unused // declared for the assembler; the kernel calls it
func demote()

func demoteAddress() uintptr

// handleOverruns bypasses os/signal, which would need the runtime to make progress.
var handleOverruns = sync.OnceValue(func() unix.Errno {
	const onStack, restart, hasRestorer = 0x08000000, 0x10000000, 0x04000000
	action := [4]uintptr{demoteAddress(), onStack | restart | hasRestorer, demoteAddress(), ^uintptr(0)}
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, overrunSignal, uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0)
	return errno
})

// Thread is the calling goroutine's thread. It must stay locked to the goroutine, and end with it.
type Thread struct {
	timer int32
	limit time.Duration
}

// Begin makes the calling thread urgent, and starts its first job.
func Begin() (*Thread, error) {
	const notifyThread = 4 // SIGEV_THREAD_ID
	t, event := &Thread{}, [16]int32{2: overrunSignal, 3: notifyThread, 4: int32(unix.Gettid())}
	errno := handleOverruns()
	if errno == 0 {
		_, _, errno = unix.RawSyscall(unix.SYS_TIMER_CREATE, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&t.timer)))
	}
	if errno != 0 {
		return nil, fmt.Errorf("time a real-time thread: %w", errno)
	}
	t.restartTimer()
	keepOrdinaryIO()
	if err := promote(); err != nil {
		t.End()
		return nil, fmt.Errorf("make a real-time thread: %w", err)
	}
	return t, nil
}

// keepOrdinaryIO keeps the thread's reads out of the real-time class, which they would be given. Under mq-deadline
// two threads that take turns in that class let nothing else reach the disk, not even the log.
func keepOrdinaryIO() {
	const ownThread, bestEffort = 1, 2 << 13
	_, _, _ = unix.RawSyscall(unix.SYS_IOPRIO_SET, ownThread, 0, bestEffort) // any thread may choose that
}

func promote() error {
	return unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}

func (t *Thread) restartTimer() (left time.Duration) {
	t.limit = jobLimit + time.Duration(exp.Int("long", 0))*1000
	next, old := unix.ItimerSpec{Value: unix.NsecToTimespec(t.limit.Nanoseconds())}, unix.ItimerSpec{}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMER_SETTIME, uintptr(t.timer), 0, uintptr(unsafe.Pointer(&next)), uintptr(unsafe.Pointer(&old)), 0, 0)
	return time.Duration(old.Value.Nano())
}

// NextJob returns how much processor time the last job took as an urgent one. For nil that is none.
func (t *Thread) NextJob() time.Duration {
	if t == nil {
		return 0
	}
	limit := t.limit
	left := t.restartTimer()
	if left == 0 {
		_ = promote() // it has worked before
	}
	return limit - left
}

// End frees the timer. It does nothing for nil.
func (t *Thread) End() {
	if t != nil {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{}, 0)
		_, _, _ = unix.RawSyscall(unix.SYS_TIMER_DELETE, uintptr(t.timer), 0, 0)
	}
}
