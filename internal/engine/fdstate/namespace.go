package fdstate

import (
	"fmt"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// inNamespace runs fn on a thread that has joined pid's "net" or "ipc" namespace.
func inNamespace(pid int, kind string, fn func() error) error {
	target, err := unix.Open(proc.Path(pid, "ns/"+kind), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s namespace: %w", kind, err)
	}
	defer unix.Close(target)
	home := -1
	defer func() { unix.Close(home) }()
	join := func() (err error) {
		if home, err = unix.Open("/proc/thread-self/ns/"+kind, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
			err = unix.Setns(target, 0)
		}
		if err != nil {
			return fmt.Errorf("join %s namespace: %w", kind, err)
		}
		return nil
	}
	return stub.Visit(join, func() error { return unix.Setns(home, 0) }, fn)
}
