package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheNodesOfOneDiskAndClusterMakeWayForEachOthersWakes(t *testing.T) {
	boards := t.TempDir()
	node := func(key string) *Scheduler {
		s := New(Options{Dir: t.TempDir()})
		require.NoError(t, s.ShareDisk(boards, []byte(key)))
		return s
	}
	home, neighbour, stranger := node("one cluster"), node("one cluster"), node("another")
	began := time.Now()
	saveWaits := func(s *Scheduler, stack string) bool { return s.disk.turnOf(tagOf(stack), time.Now()).After(began) }

	require.NoError(t, home.AdmitWake(t.Context(), "waking"))
	require.True(t, saveWaits(neighbour, "saving"))
	require.False(t, saveWaits(neighbour, "waking"), "its own replica may be catching up")
	require.False(t, saveWaits(stranger, "saving"))

	home.Woken("waking")
	require.False(t, saveWaits(neighbour, "saving"), "its request may never come")
	answered, err := home.AdmitRequest(t.Context(), "waking")
	require.NoError(t, err)
	home.Woken("waking")
	require.True(t, saveWaits(neighbour, "saving"))
	answered()
	require.False(t, saveWaits(neighbour, "saving"))

	done, err := home.IO(t.Context(), Fault, "waking", 4096)
	require.NoError(t, err)
	done()
	require.True(t, saveWaits(neighbour, "saving"))
}

func TestNotesOfAnotherClockStopNothing(t *testing.T) {
	s := newTwoSlots()
	b, later := s.disk.board.Load(), time.Now().Add(24*time.Hour)
	b.beginWake(tagOf("waking"), later)
	b.note(&b.urgent, tagOf("waking"), later)
	require.True(t, s.disk.turnOf(tagOf("saving"), time.Now()).Before(time.Now()))
}
