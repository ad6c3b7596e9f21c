package pager_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/urgent"
)

// wakeEscorted wakes testdata/escorted.c. It also returns a hold on one of its processors.
func wakeEscorted(t *testing.T) (s *subject, hold urgent.Slip, core int) {
	pids, err := os.Open("/proc/self/ns/pid")
	require.NoError(t, err)
	defer pids.Close()
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, pids.Fd(), unix.NS_GET_PID_FROM_PIDNS, 1); errno != 0 || !canSpin() {
		t.Skip("escorts need Linux 6.11, and real-time threads")
	}
	s = boot(t, compile(t, "escorted"))
	s.Cycle()
	require.NoError(t, unix.SchedGetaffinity(os.Getpid(), &hold.Own))
	for ; !hold.Own.IsSet(core); core++ {
	}
	hold.Held.Set(core)
	return s, hold, core
}

// confined returns how many tasks are, once no escort or mending is under way.
func (s *subject) confined() string {
	defer s.Pager.PauseEscorts()()
	return s.Ask("count 0")
}

// escortedChain repeats a verb in new wakes until a thread was escorted: other tests may have used up the node's real time.
func (s *subject) escortedChain(verb string) {
	for deadline := time.Now().Add(time.Minute); ; s.Cycle() {
		if s.Ask(fmt.Sprint(verb, " ", time.Now().Nanosecond())); s.Pager.Escorts() > 0 {
			return
		}
		require.True(s.t, time.Now().Before(deadline), "no thread was escorted")
	}
}

func TestAnEscortedThreadAndWhatItMakesKeepTheirProcessors(t *testing.T) {
	t.Parallel()
	s, _, core := wakeEscorted(t)
	s.escortedChain("chain")
	require.Equal(t, "0", s.confined())

	s.Ask(fmt.Sprint("pin ", core))
	s.Cycle()
	require.Equal(t, "1", s.Ask("chain 2"), "it has chosen that")
	require.Zero(t, s.Pager.Escorts())
	s.Ask("pin -1")

	s.Cycle()
	s.Ask("restless 3")
	require.Equal(t, "0", s.confined())
}

func TestNoThreadIsEscortedDuringAPause(t *testing.T) {
	t.Parallel()
	s, _, _ := wakeEscorted(t)
	s.escortedChain("chain")
	resume := s.Pager.PauseEscorts()
	before := s.Pager.Escorts()
	s.Ask("chain 5")
	require.Equal(t, before, s.Pager.Escorts())
	resume()

	require.False(t, s.Pager.EscortsArePaused())
	frozen, err := capture.Freeze(t.Context(), s.Init, s.Pager)
	require.NoError(t, err)
	require.True(t, s.Pager.EscortsArePaused(), "a save would keep the affinity that it meets")
	frozen.Thaw()
	require.False(t, s.Pager.EscortsArePaused())
}

func TestOnlyTasksThatWereMadeInASlipAreMended(t *testing.T) {
	t.Parallel()
	s, hold, core := wakeEscorted(t)
	s.Ask(fmt.Sprint("pin ", core))
	require.Equal(t, "2", s.Ask("child 0"))
	time.Sleep(30 * time.Millisecond) // a task's start is known to 10
	began := time.Now()
	require.Equal(t, "3", s.Ask("child 0"))
	s.Pager.Mend(&hold, began)
	require.Equal(t, "2", s.confined())
}

func TestARebuiltThreadIsNotTakenForOneThatWasMadeInASlip(t *testing.T) {
	t.Parallel()
	s, hold, core := wakeEscorted(t)
	s.Ask(fmt.Sprint("pin ", core))
	require.Equal(t, "2", s.Ask("child 0"))
	began := time.Now() // as for a slip in the tick of the rebuild
	s.Cycle()
	s.Pager.Mend(&hold, began)
	require.Equal(t, "2", s.confined(), "both have chosen that")
}

func TestATaskThatIsMadeDuringAMendIsMendedToo(t *testing.T) {
	t.Parallel()
	s, hold, core := wakeEscorted(t)
	s.Ask(fmt.Sprint("pin ", core))
	began := time.Now()
	require.Equal(t, "199", s.Ask("brood 0"))
	s.Pager.Mend(&hold, began)
	require.Equal(t, "1", s.confined())
}
