package stub

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// OnOwnThread runs fn on a thread that ends when fn returns, and waits for fn.
// So fn may enter namespaces or trace processes without affecting anything else.
func OnOwnThread(fn func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			fn()
			return
		}
		// The main thread never ends. Holding it makes the next goroutine get another.
		defer runtime.UnlockOSThread()
		OnOwnThread(fn)
	}()
	<-done
}
