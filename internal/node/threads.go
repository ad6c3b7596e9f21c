package node

import (
	"os"
	"runtime"
)

// Go lets GOMAXPROCS threads run, and counts one that waits in a system call among them until its
// monitor has noticed. A waking node has dozens that wait for a disk, a page fault or a FUSE request.
// With one slot for each core, work queued for slots while cores stood idle.
const slotsPerCore, enoughSlots = 4, 64

// allowBlockingThreads leaves it to the kernel to share out the cores, unless the operator has set GOMAXPROCS.
func allowBlockingThreads() {
	if os.Getenv("GOMAXPROCS") == "" {
		cores := runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(max(cores, min(slotsPerCore*cores, enoughSlots)))
	}
}
