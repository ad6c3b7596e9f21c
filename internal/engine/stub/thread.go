package stub

import (
	"errors"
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

// Visit runs fn between a change to the calling thread and its undoing, which is cheaper than a thread of its own.
func Visit(enter, leave, fn func() error) error {
	runtime.LockOSThread()
	if err := enter(); err != nil {
		runtime.UnlockOSThread()
		return err
	}
	err := fn()
	if stuck := leave(); stuck != nil {
		return errors.Join(err, stuck) // the thread stays locked, and ends with the goroutine
	}
	runtime.UnlockOSThread()
	return err
}
