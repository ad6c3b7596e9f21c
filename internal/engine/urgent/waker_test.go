package urgent_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/urgent"
)

func idleThreads(t *testing.T) (count int) {
	threads, err := proc.List(os.Getpid(), "task")
	require.NoError(t, err)
	for _, thread := range threads {
		if attributes, err := unix.SchedGetAttr(thread, 0); err == nil && attributes.Policy == unix.SCHED_IDLE {
			count++
		}
	}
	return count
}

func TestAWakerMakesEveryCallThatItAcceptsAndLeavesNoThread(t *testing.T) {
	const setNonblocking = 0x5421 // FIONBIO
	var waker *urgent.Waker
	require.NoError(t, stub.OnOwnThread(func() (err error) {
		waker, err = urgent.NewWaker()
		return err
	}))
	require.Equal(t, 1, idleThreads(t))
	fds := make([]int, 50)
	for i := range fds {
		fds[i], _ = unix.Eventfd(0, unix.EFD_CLOEXEC)
		defer unix.Close(fds[i])
		for !waker.Post(fds[i], setNonblocking, [2]uint64{uint64(i % 2)}) {
			time.Sleep(time.Microsecond)
		}
	}
	for i, fd := range fds {
		require.Eventually(t, func() bool {
			flags, _ := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
			return flags&unix.O_NONBLOCK != 0 == (i%2 == 1)
		}, time.Minute, time.Millisecond)
	}
	waker.Close()
	require.Zero(t, idleThreads(t))
}
