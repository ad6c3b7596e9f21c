package sandbox

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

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
