package trap

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// An eventfd stands in for the listener. It is readable for an instant, as that is during a call that a signal cuts short.
func TestACallDuringTheArmingHidesNoLaterOne(t *testing.T) {
	listener, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(listener)
	call := func() {
		count := []byte{1, 7: 0}
		_, _ = unix.Write(listener, count)
		_, _ = unix.Read(listener, count)
	}
	var w Witness
	defer w.Close()
	w.Watch(listener)
	for began := time.Now(); time.Since(began) < 2*time.Second; {
		var armed atomic.Bool
		calling, done := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(done)
			call()
			close(calling)
			for !armed.Load() {
				call()
			}
			call()
		}()
		<-calling
		require.NoError(t, w.Settle(func() error { armed.Store(true); return nil }))
		armed.Store(true)
		<-done
		synced := false
		require.NoError(t, w.Settle(func() error { synced = true; return nil }))
		require.True(t, synced)
	}
}
