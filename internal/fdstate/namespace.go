package fdstate

import (
	"fmt"

	"golang.org/x/sys/unix"

	"tidewell/internal/proc"
	"tidewell/internal/stub"
)

// inNamespace runs fn on a thread that has joined pid's "net" or "ipc" namespace.
func inNamespace(pid int, kind string, fn func() error) (err error) {
	target, err := unix.Open(proc.Path(pid, "ns/"+kind), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s namespace: %w", kind, err)
	}
	defer unix.Close(target)
	stub.OnOwnThread(func() {
		if err = unix.Setns(target, 0); err != nil {
			err = fmt.Errorf("join %s namespace: %w", kind, err)
		} else {
			err = fn()
		}
	})
	return err
}
