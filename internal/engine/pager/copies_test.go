package pager_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
)

// wakeWithLimit returns how far the tree may pass its limit.
func (s *subject) wakeWithLimit(megabytes int64) (extraBytes *atomic.Int64) {
	extraBytes, s.MemoryBytes = new(atomic.Int64), megabytes*megabyte
	s.Sleep()
	require.NoError(s.t, wakeWith(s.t, s.Part, func(o *capture.RestoreOptions) {
		o.Allow = func(bytes int64) error {
			extraBytes.Store(bytes)
			return nil
		}
	}))
	return extraBytes
}

// flock returns once that many children have each checked the whole heap. They stay until the next line.
func (s *subject) flock(children int) {
	s.Send(fmt.Sprint("flock 0 ", children))
	for range children {
		require.Equal(s.t, "ok", s.Line())
	}
}

func TestTheRoomForCopiesEndsWithTheForksThatHadThem(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	extraBytes := s.wakeWithLimit(4 * heapMegabytes)
	s.flock(3)
	require.GreaterOrEqual(t, extraBytes.Load(), int64(2*heapMegabytes*megabyte))
	s.Send("end")
	require.Eventually(t, func() bool { return extraBytes.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestTheRoomForCopiesCoversThePagesThatAreOnTheirWay(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	extraBytes := s.wakeWithLimit(4 * heapMegabytes)
	s.flock(2)
	require.NoError(t, s.Pager.WhileInstalling(heapMegabytes*megabyte, func() {
		require.GreaterOrEqual(t, extraBytes.Load(), int64(2*heapMegabytes*megabyte))
	}))
}

func TestATreeThatHasOutgrownItsLimitOverSleepsIsNotSaved(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.do("share", 0, 0)
	s.MemoryBytes = heapMegabytes * megabyte * 5 / 4
	s.Cycle()
	s.Cycle() // what forks share counts once
	s.do("hoard", 0, heapPages/2)
	var refusal *capture.Unsupported
	require.ErrorAs(t, s.Save(s.Freeze()), &refusal)
	require.Contains(t, refusal.What, "more memory than its limit")
}

func TestManyForksShareWhatTheirParentLoadsForThem(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	extraBytes := s.wakeWithLimit(heapMegabytes * 3 / 2)
	s.flock(12)
	require.Less(t, extraBytes.Load(), 3*s.MemoryBytes, "a copy for each would pass the most that is allowed")
}
