package pager_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// forkGate takes the userfaultfd of testdata/overtake.c. While an event on it is unread, a fork
// has copied the address space and has not told the pager.
func (s *subject) forkGate() int {
	const (
		uffdioAPI, version, forkEvents   = 0xc018aa3f, 0xaa, 1 << 1
		uffdioRegister, address, missing = 0xc020aa00, 0x10000000, 1
	)
	number, err := strconv.Atoi(s.Ask("prepare"))
	require.NoError(s.t, err)
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", s.Init.PID()))
	require.NoError(s.t, err)
	pid, err := strconv.Atoi(strings.TrimSpace(string(children)))
	require.NoError(s.t, err)
	pidfd, err := unix.PidfdOpen(pid, 0)
	require.NoError(s.t, err)
	defer unix.Close(pidfd)
	gate, err := unix.PidfdGetfd(pidfd, number, 0)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { unix.Close(gate) })
	ioctl := func(request uintptr, arg [4]uint64) {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(gate), request, uintptr(unsafe.Pointer(&arg)))
		require.Zero(s.t, errno)
	}
	ioctl(uffdioAPI, [4]uint64{version, forkEvents})
	ioctl(uffdioRegister, [4]uint64{address, 4096, missing})
	return gate
}

func TestAForkKeepsWhatAnotherThreadTakesAwayMeanwhile(t *testing.T) {
	t.Parallel()
	program := compile(t, "overtake")
	for _, call := range []string{"munmap", "mremap", "madvise"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			s := boot(t, program, call)
			s.cycleOffTheClock()
			gate := s.forkGate()
			s.Send("fork")
			for held := []unix.PollFd{{Fd: int32(gate), Events: unix.POLLIN}}; held[0].Revents == 0; {
				_, _ = unix.Poll(held, -1)
			}
			if before := s.Pager.Stats().BytesRead; call == "mremap" { // it is held until its target is loaded
				s.Send("call")
				require.Eventually(t, func() bool { return s.Pager.Stats().BytesRead > before }, time.Minute, time.Millisecond)
			} else {
				require.Equal(t, "called", s.Ask("call"))
			}
			_, err := unix.Read(gate, make([]byte, 32))
			require.NoError(t, err)
			require.Equal(t, "ok", s.Line(), "the child")
			require.Equal(t, "ok", s.Line(), "the parent")
		})
	}
}

func TestAForkGetsZerosWhereLazilyFreedMemoryWasEmptied(t *testing.T) {
	t.Parallel()
	program := compile(t, "lazyfree")
	for _, call := range []string{"dontneed", "wipeonfork", "mremap"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, "ok", boot(t, program, call).Ask("go"), "without a sleep")
			s := boot(t, program, call)
			s.cycleOffTheClock()
			require.Equal(t, "ok", s.Ask("go"))
		})
	}
}
