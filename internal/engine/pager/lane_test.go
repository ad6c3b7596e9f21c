package pager

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A tree changes lanes when its urgent time is used up, and several workers may be at its messages then.
func TestWorkersMayArmADescriptorInItsNewLaneAtOnce(t *testing.T) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(epoll)
	ready, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(ready)
	l, w := &lane{epoll: epoll}, &watched{fd: ready, key: 1}
	for range 20_000 {
		var workers errgroup.Group
		for range 8 {
			workers.Go(func() error { return l.arm(w) })
		}
		require.NoError(t, workers.Wait())
		events, err := unix.EpollWait(epoll, make([]unix.EpollEvent, 2), 0)
		require.NoError(t, err)
		require.Equal(t, 1, events)
		require.NoError(t, unix.EpollCtl(epoll, unix.EPOLL_CTL_DEL, ready, nil))
	}
}
