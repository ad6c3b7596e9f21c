package node

import (
	"os"
	"runtime"
	"syscall"
	"tidewell/internal/trial"
	"time"

	"golang.org/x/sys/unix"
)

// Go lets GOMAXPROCS threads run, and counts one that waits in a system call among them until its
// monitor has noticed. A waking node has dozens that wait for a disk, a page fault or a FUSE request.
// With one slot for each core, work queued for slots while cores stood idle.
const slotsPerCore, enoughSlots = 4, 64

// allowBlockingThreads leaves it to the kernel to share out the cores, unless the operator has set GOMAXPROCS.
func allowBlockingThreads() {
	if os.Getenv("GOMAXPROCS") == "" {
		cores := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(max(cores, min(int(trial.Num("slots", slotsPerCore))*cores, enoughSlots)))
	}
}

// Go's scheduler polls in sleeps of 3 and 20 µs. Each sets a hardware timer, which is dear in a
// virtual machine. With this much slack the sleeps are fewer, and share their timers.
const timerSlack = time.Millisecond

// loosenTimers gives the slack to every thread, and so to those that they start.
func loosenTimers() {
	// It fails in a build with cgo, which costs only CPU.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack.Nanoseconds()), 0)
}
