package pager_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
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
	pidfd, err := unix.PidfdOpen(childOf(s.Init.PID()), 0)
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

// childOf returns a child of any of the process's threads, or 0.
func childOf(pid int) (child int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		_, _ = fmt.Sscan(string(text), &child)
	}
	return child
}

// awaitCall waits until a process sleeps in that system call.
func awaitCall(t *testing.T, number int, pid func() int) {
	require.Eventually(t, func() bool {
		call, _ := proc.Read(pid(), "syscall")
		return strings.HasPrefix(call, fmt.Sprint(number, " "))
	}, time.Minute, time.Millisecond)
}

// overtakeFork has testdata/overtake.c make its call during a fork. The fork is reported after goOn.
func overtakeFork(t *testing.T, program, args string) (s *subject, goOn func()) {
	s = boot(t, append([]string{program}, strings.Fields(args)...)...)
	s.cycleOffTheClock()
	gate := s.forkGate()
	s.Send("fork")
	awaitFork := func() {
		for held := []unix.PollFd{{Fd: int32(gate), Events: unix.POLLIN}}; held[0].Revents == 0; {
			_, _ = unix.Poll(held, -1)
		}
	}
	awaitFork()
	require.Equal(t, "called", s.Ask("call"))
	return s, func() {
		awaitFork()
		_, err := unix.Read(gate, make([]byte, 32))
		require.NoError(t, err)
	}
}

func TestAForkKeepsWhatAnotherThreadTakesAwayMeanwhile(t *testing.T) {
	t.Parallel()
	program := compile(t, "overtake")
	for _, args := range []string{"munmap", "munmap singly", "mremap", "madvise", "madvise cold", "madvise cold singly"} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			s, goOn := overtakeFork(t, program, args)
			goOn()
			require.Equal(t, "ok", s.Line(), "the child")
			require.Equal(t, "ok", s.Line(), "the parent")
		})
	}
}

func TestAForkKeepsItThoughItsOwnEventIsInTheWay(t *testing.T) {
	t.Parallel()
	s, goOn := overtakeFork(t, compile(t, "overtake"), "madvise cold busy")
	// The pager looks at a child once the stub holds its descriptor.
	require.NoError(t, unix.Kill(s.Init.PID(), unix.SIGSTOP))
	goOn()
	awaitCall(t, unix.SYS_MUNMAP, func() int { return childOf(childOf(s.Init.PID())) })
	require.NoError(t, unix.Kill(s.Init.PID(), unix.SIGCONT))
	require.Equal(t, "ok", s.Line(), "the child")
	require.Equal(t, "ok", s.Line(), "the parent")
}

func TestOnlyTheEarlierOfTwoForksKeepsWhatIsReplacedBetweenThem(t *testing.T) {
	t.Parallel()
	s, goOn := overtakeFork(t, compile(t, "overtake"), "munmap replaced")
	awaitCall(t, unix.SYS_FORK, func() int { return childOf(s.Init.PID()) })
	goOn()
	goOn()
	require.Equal(t, []string{"ok", "ok", "ok"}, []string{s.Line(), s.Line(), s.Line()})
}

func TestAForkGetsZerosWhereAMappingGrewOverAnUnmapThatIsYetToBeHeardOf(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "regrow"))
	s.cycleOffTheClock()
	require.Equal(t, "armed", s.Ask("arm"))
	func() {
		defer s.Pager.Stall()()
		s.Send("go")
		awaitCall(t, unix.SYS_FORK, func() int { return childOf(s.Init.PID()) })
	}()
	require.Equal(t, "ok", s.Line())
}

// Each child must see what some instant of the discarding thread looked like.
func TestForksSeeTheDiscardsOfAnotherThreadInOrderAndWhole(t *testing.T) {
	t.Parallel()
	program := compile(t, "race")
	for _, mode := range []string{"cold", "loaded", "fresh", "alone", "chain", "signalled"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			requireOkWithAndWithoutASleep(t, program, mode)
		})
	}
}

// MADV_FREE stands for a madvise that stalls between its report and its effect: the pages stay.
func TestAForkSeesAllOfARangeThatIsYetToBeEmptied(t *testing.T) {
	t.Parallel()
	program := compile(t, "lazyfree")
	for _, call := range []string{"loaded", "fresh", "crowded"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			s := boot(t, program, call)
			s.cycleOffTheClock()
			require.Equal(t, "ok", s.Ask("go"))
		})
	}
}

func TestAForkGetsZerosWhereLazilyFreedMemoryWasEmptied(t *testing.T) {
	t.Parallel()
	program := compile(t, "lazyfree")
	for _, call := range []string{"dontneed", "wipeonfork"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			requireOkWithAndWithoutASleep(t, program, call)
		})
	}
}

// dyingStub has closed its descriptors, and has yet to kill its namespace.
type dyingStub struct{}

func (dyingStub) Hold(int) (func(), error) { return nil, stub.ErrGone }
func (dyingStub) PID() int                 { return 0 }
func (dyingStub) Kill()                    {}

func TestADescriptorThatTheStubCannotHoldStaysOpenUntilTheTreeIsDead(t *testing.T) {
	t.Parallel()
	s := boot(t, compile(t, "heap"), "1")
	s.Sleep()
	p, err := pager.Open(t.Context(), s.Dir, s.Ref, pager.Options{Keeper: dyingStub{}})
	require.NoError(t, err)
	defer p.Close()
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	closed := func() bool {
		_, err := unix.Read(pipe[0], make([]byte, 1))
		return err == nil
	}
	require.ErrorIs(t, p.Attach(0, 0, pipe[1]), stub.ErrGone)
	require.False(t, closed())
	p.Close()
	require.Eventually(t, closed, time.Minute, time.Millisecond) // another test's fork may have it for a moment
}

// BenchmarkEvent times the calls that wait for the pager, in a process that has just woken.
func BenchmarkEvent(b *testing.B) {
	const calls = 2000
	program := compile(b, "events")
	for _, call := range []string{"fork", "madvise", "zeros"} {
		b.Run(call, func(b *testing.B) {
			s := boot(b, program, call, strconv.Itoa(calls))
			var took time.Duration
			for b.Loop() {
				s.Cycle()
				began := time.Now()
				require.Equal(b, "ok", s.Ask("go"))
				took += time.Since(began)
				require.Equal(b, "ok", s.Ask("refill"))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(took.Microseconds())/float64(b.N*calls), "µs/call")
		})
	}
}
