package volume

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lockedPagePatience = 50 * time.Millisecond
	dropPatience       = 10 * time.Second // in case a kernel locks more pages
	blockedLooks       = 10
)

// dropRefused takes the bytes of a refused write out of the page cache, where the kernel
// has put them already, and where recent kernels leave them to be read.
func (f *fileSystem) dropRefused(number, from, to, sizeBytes uint64) {
	drop := func(from, to uint64, patience time.Duration) {
		awaitUnlessBlocked(patience, func() { f.server.InodeNotify(number, int64(from), int64(to-from)) })
	}
	// A last page that is written in part is either readable, and can be dropped now, or is
	// locked until the write is answered. Past the end of the file it is never readable.
	if last := max(from, (to-1)/blockBytes*blockBytes); to-last < blockBytes {
		if last/blockBytes < blocksFor(sizeBytes) {
			drop(last, to, lockedPagePatience)
		}
		to = last
	}
	if from < to {
		drop(from, to, dropPatience)
	}
}

// awaitUnlessBlocked runs call, and returns when that ends or has been blocked in the kernel for the whole of patience.
// The time that it waits for a processor does not count, however long that is.
func awaitUnlessBlocked(patience time.Duration, call func()) {
	started, done := make(chan int, 1), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		started <- unix.Gettid()
		call()
		close(done)
	}()
	statusPath := fmt.Sprintf("/proc/self/task/%d/status", <-started)
	for blocked := 0; blocked < blockedLooks; blocked++ {
		select {
		case <-done:
			return
		case <-time.After(patience / blockedLooks):
		}
		if status, err := os.ReadFile(statusPath); err == nil && !bytes.Contains(status, []byte("State:\tD")) {
			blocked = -1
		}
	}
}
