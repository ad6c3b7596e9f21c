package sandbox

import (
	"context"
	"os/exec"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

func TestRootIsMadeWhileOthersFork(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var forkers sync.WaitGroup
	defer forkers.Wait()
	defer stop()
	for range 4 {
		forkers.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("/bin/true").Run()
			}
		})
	}
	for range 40 {
		require.NoError(t, stub.OnOwnThread(func() error { return enterNewRoot(func(*root) {}) }))
	}
}

func TestChrootIsRefused(t *testing.T) {
	dir := t.TempDir()
	var plain, chrooted error
	require.NoError(t, stub.OnOwnThread(func() error {
		namespace, err := openNamespace("mnt")
		if err != nil {
			return err
		}
		defer namespace.Close()
		plain = checkIsRootOf(namespace) // gives the thread a root of its own, too
		if plain == nil {
			err = unix.Chroot(dir)
			chrooted = checkIsRootOf(namespace)
		}
		return err
	}))
	require.NoError(t, plain)
	require.ErrorContains(t, chrooted, "this is a chroot")
}
