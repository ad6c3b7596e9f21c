package sandbox

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// onSpareThread runs fn on a thread that ends afterwards, so fn may change its
// namespaces, root and cgroups for good.
func onSpareThread(fn func() error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			done <- fn()
			return
		}
		// The main thread cannot end, and /proc/self describes it. While this
		// goroutine holds it, the next one must get another.
		defer runtime.UnlockOSThread()
		done <- onSpareThread(fn)
	}()
	return <-done
}

// openNamespace returns a handle on one of the calling thread's namespaces.
func openNamespace(kind string) (*os.File, error) {
	return openHandle("/proc/thread-self/ns/"+kind, unix.O_RDONLY)
}

// openHandle is os.Open without its attempt to add the file to the poller.
func openHandle(path string, flags int) (*os.File, error) {
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// enter moves the calling thread into a namespace. It is safe against a concurrent
// close of the handle, whose number might by then name another tenant's.
func enter(namespace *os.File, kind int) error {
	raw, err := namespace.SyscallConn()
	if err != nil {
		return err
	}
	if kind == unix.CLONE_NEWNS {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return fmt.Errorf("unshare working directory: %w", err)
		}
	}
	if closed := raw.Control(func(fd uintptr) { err = unix.Setns(int(fd), kind) }); closed != nil {
		return closed
	}
	return os.NewSyscallError("setns", err)
}
