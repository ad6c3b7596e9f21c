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
	return stub.OnOwnThread(func() error {
		if err := unix.Setns(target, 0); err != nil {
			return fmt.Errorf("join %s namespace: %w", kind, err)
		}
		return fn()
	})
}
