package stub

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// OnOwnThread runs fn on a thread that ends when fn returns, and returns its error.
// So fn may enter namespaces or trace processes without affecting anything else.
func OnOwnThread(fn func() error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			done <- fn()
			return
		}
		// The main thread never ends. Holding it makes the next goroutine get another.
		defer runtime.UnlockOSThread()
		done <- OnOwnThread(fn)
	}()
	return <-done
}
