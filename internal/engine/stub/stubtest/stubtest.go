// Package stubtest starts stubs in minimal namespaces, for tests.
package stubtest

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// Start is New for a test. The stub is killed when the test ends.
func Start(t testing.TB, opts stub.Options) *stub.Init {
	t.Helper()
	init, err := New(opts)
	require.NoError(t, err)
	t.Cleanup(func() {
		init.Kill()
		<-init.Done()
	})
	return init
}

// New starts a stub that sees the machine's files and network, but has its own
// /tmp, /dev/shm and System V objects.
func New(opts stub.Options) (init *stub.Init, err error) {
	err = stub.OnOwnThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWIPC); err != nil {
			return err
		}
		if err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return err
		}
		if err = errors.Join(unix.Mount("tmpfs", "/tmp", "tmpfs", 0, ""), unix.Mount("tmpfs", "/dev/shm", "tmpfs", 0, "")); err != nil {
			return err
		}
		if err = unix.Prctl(unix.PR_SET_TIMERSLACK, 1_000_000, 0, 0, 0); err != nil { // as on a node
			return err
		}
		init, err = stub.Start(opts)
		return err
	})
	return init, err
}
